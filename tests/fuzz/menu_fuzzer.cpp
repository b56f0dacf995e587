// A menu file, a list of prescales, a selection's products, version and library, and path counts.
#include "config/load.h"
#include "config/menu_file.h"
#include "fuzz/fuzz_input.h"
#include "ledger/menu_request.h"
#include "ledger/selection_version.h"
#include "plugin/selection/origin_expansion.h"

namespace talvik::fuzz {
namespace {

void ignore_input_error(const std::function<void()>& parse) {
  try {
    parse();
  } catch (const InputError& error) {
    check_invariant(*error.what() != '\0');
  }
}

void parse_input(ByteView input) {
  static const Config cluster = parse_config("");
  const std::string text(input.begin(), input.end());
  ignore_input_error([&] { parse_menu_file(cluster, text, "menu"); });
  ignore_input_error([&] {
    for (const MenuPath& path : parse_prescales("p" + text))
      check_invariant(is_valid_prescale(path.prescale));
  });
  if (const auto products = parse_products(input)) {
    Bytes encoded;
    for (const ProductView& product : *products) append_product(encoded, product);
    check_invariant(encoded.size() == input.size());
  }
  check_invariant(text.starts_with(format_selection_version(parse_selection_version(text))));
  std::vector<PathCount> counts;
  add_path_counts(counts, input);
  check_invariant(counts.size() <= kMaxPathCount);
  for (const auto& [offset, bytes] : plan_origin_expansion(input, "/origin"))
    check_invariant(offset >= input.size() || offset + bytes.size() <= input.size());
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_input({data, size});
  return 0;
}

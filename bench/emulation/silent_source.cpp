// A hardware-fed source whose front end sends nothing, for readouts that only have to exist.
#include "talvik/source.hpp"

namespace {

struct SilentSource {
  explicit SilentSource(const talvik_source_context& /*context*/) {}
  static size_t read_fragments(const talvik_fragment_batch& /*batch*/, int64_t /*now_ns*/) {
    return 0;
  }
};

constexpr auto kPlugin = talvik::make_source_plugin_v2<SilentSource>("silent", "1");

}  // namespace

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() { return &kPlugin; }

// A selection that corrupts one value that it gives to the host. $TALVIK_TEST_CORRUPTION is
// "FIELD AND_MASK XOR_MASK". Event N fires path N % 2, and under ABI 2 has its number as a product.
// Only event 3 corrupts a value of `select`.
#include <array>
#include <cstdlib>
#include <cstring>
#include <sstream>

#include "talvik/selection.h"

namespace {

constexpr uint64_t kCorruptedEvent = 3;

/// Returns true if `field` is the one to corrupt.
template <class T>
bool corrupt_field(const char* field, T& value) {
  std::string corrupted_field;
  uint64_t and_mask = 0;
  uint64_t xor_mask = 0;
  const char* text = std::getenv("TALVIK_TEST_CORRUPTION");
  std::istringstream(text != nullptr ? text : "") >> corrupted_field >> and_mask >> xor_mask;
  if (corrupted_field != field) return false;
  uint64_t bits = 0;
  std::memcpy(&bits, &value, sizeof(T));  // NOLINT(bugprone-sizeof-expression)
  bits = (bits & and_mask) ^ xor_mask;
  std::memcpy(&value, &bits, sizeof(T));  // NOLINT(bugprone-sizeof-expression)
  return true;
}

/// If `field` is the one to corrupt, it fills `error` without a terminator, and returns true.
bool corrupt_error(const char* field, char* error, size_t capacity) {
  if (char byte = 0; !corrupt_field(field, byte)) return false;
  std::memset(error, 0xff, capacity);
  return true;
}

std::array<const char*, 2> path_names{"even", "odd"};
uint64_t path_count = 2;  // The instance.

template <class Context>
void* create_instance(const Context* /*context*/, char* error, size_t capacity) {
  void* instance = &path_count;
  corrupt_field("create.result", instance);
  return corrupt_error("create.error", error, capacity) ? nullptr : instance;
}

uint32_t find_path(const void* instance, const talvik_event* event) {
  if (*static_cast<const volatile uint8_t*>(instance) != path_count) std::abort();
  return event->event % path_count;
}

template <class Table>
const Table* corrupt_table(Table& table) {
  corrupt_field("table.abi_version", table.abi_version);
  corrupt_field("table.name", table.name);
  corrupt_field("table.version", table.version);
  corrupt_field("table.create", table.create);
  corrupt_field("table.destroy", table.destroy);
  corrupt_field("table.select", table.select);
  corrupt_field("table.path_count", table.path_count);
  corrupt_field("table.path_names", table.path_names);
  corrupt_field("table.path_name", path_names[1]);
  const Table* result = &table;
  corrupt_field("table.result", result);
  return result;
}

#ifdef USES_ABI_1

int select_event(void* instance, const talvik_event* event, uint64_t* paths) {
  *paths = uint64_t{1} << find_path(instance, event);
  int status = 0;
  if (event->event != kCorruptedEvent) return status;
  corrupt_field("select.paths", *paths);
  corrupt_field("select.result", status);
  return status;
}

}  // namespace

const talvik_selection_plugin* talvik_get_selection_plugin() {
  static talvik_selection_plugin table{
      TALVIK_ABI_VERSION, "corrupting",    "1",          2,
      path_names.data(),  create_instance, [](void*) {}, select_event};
  return corrupt_table(table);
}

#else

int select_event(void* instance, const talvik_event* event, talvik_selection_output* output) {
  const char* name = "event";
  const void* data = &event->event;
  size_t size = sizeof event->event;
  int status = TALVIK_OK;
  if (event->event == kCorruptedEvent) {
    if (corrupt_error("select.error", output->error, output->error_capacity)) return TALVIK_FAILED;
    corrupt_field("select.result", status);
    corrupt_field("select.paths", output->path_bits[0]);
    corrupt_field("select.next_paths", output->path_bits[1]);
    corrupt_field("select.output.struct_size", output->struct_size);
    corrupt_field("select.output.path_count", output->path_count);
    corrupt_field("select.output.path_bits", output->path_bits);
    corrupt_field("select.output.add_product", output->add_product);
    corrupt_field("select.output.error", output->error);
    corrupt_field("select.output.error_capacity", output->error_capacity);
    corrupt_field("select.output.host", output->host);
    corrupt_field("select.product.name", name);
    corrupt_field("select.product.data", data);
    corrupt_field("select.product.size", size);
  }
  talvik_fire_path(output, find_path(instance, event));
  output->add_product(output, name, data, size);
  return status;
}

void describe_instance(void* /*instance*/, talvik_selection_description* description) {
  corrupt_field("describe.struct_size", description->struct_size);
  corrupt_field("describe.path_count", description->path_count);
  corrupt_field("describe.path_names", description->path_names);
  corrupt_field("describe.version", description->version);
}

int reinitialize_instance(void* /*instance*/, char* error, size_t capacity) {
  int status = TALVIK_OK;
  corrupt_field("reinitialize_after_fork.result", status);
  return corrupt_error("reinitialize_after_fork.error", error, capacity) ? TALVIK_FAILED : status;
}

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static talvik_selection_plugin_v2 table{
      TALVIK_ABI_VERSION_2, sizeof table,      "corrupting",         "1",
      create_instance,      [](void*) {},      select_event,         2,
      path_names.data(),    describe_instance, reinitialize_instance};
  corrupt_field("table.struct_size", table.struct_size);
  corrupt_field("table.describe", table.describe);
  corrupt_field("table.reinitialize_after_fork", table.reinitialize_after_fork);
  return corrupt_table(table);
}

#endif

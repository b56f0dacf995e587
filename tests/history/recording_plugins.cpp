// A source and a selection that record every trigger, fragment and verdict.
// plugin_records.py reads the records and mirrors compute_token and the event digest.
#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/syscall.h>
#include <talvik/plugin.h>
#include <talvik/selection.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <system_error>
#include <talvik/source.hpp>
#include <thread>
#include <utility>
#include <vector>

#include "hardware_link.h"

namespace {

enum class Kind : uint8_t { kStart, kTrigger, kFragment, kVerdict };

// Values of Record::result above the path bits.
constexpr uint8_t kResultError = 4;
constexpr uint8_t kResultCrash = 5;
constexpr uint8_t kResultHang = 6;

// What a fragment without a valid token adds to the event digest. A masked one adds 0.
constexpr uint64_t kEmptyDigest = 1;
constexpr uint64_t kDamagedDigest = 2;

constexpr std::array<const char*, 2> kPathNames = {"first", "second"};
constexpr uint16_t kNoSource = 0xffff;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr uint32_t kMinPayloadSize = 16;
constexpr uint16_t kCalibrationType = 2;
constexpr uint32_t kCalibrationSizeFactor = 16;

struct Record {
  Kind kind;
  uint8_t result;   // kVerdict.
  uint16_t source;  // kStart: the node index. kVerdict: the first damaged source.
  uint32_t run;
  uint64_t event;           // kStart: `mean_size` or `accept_modulus`.
  int64_t trigger_time_ns;  // kStart: `drop_modulus`.
  uint64_t digest;          // kStart: the key. kFragment: the token. kVerdict: the event digest.
  int64_t unix_time_ns;
  uint32_t luminosity_block = 0;  // kVerdict.
  uint16_t trigger_type = 0;      // kTrigger and kVerdict.
  uint16_t conditions = 0;        // kVerdict: 1 if those of its block were loaded, 2 if others.
};
static_assert(sizeof(Record) == 48);

uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

uint64_t draw_key() {
  std::random_device device;
  return (uint64_t{device()} << 32) | device();
}

// Uses the system call, because the `clock_step` fault shifts the C library's clock.
int64_t read_unix_time_ns() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

bool is_multiple(uint64_t value, uint64_t modulus) { return modulus != 0 && value % modulus == 0; }

// One file for each plug-in instance, which forked workers share. Writes are unbuffered, so they
// survive SIGKILL.
class RecordFile {
 public:
  RecordFile(const nlohmann::json& parameters, const std::string& prefix) {
    const std::filesystem::path directory = parameters.at("record_directory").get<std::string>();
    std::filesystem::create_directories(directory);
    path_ = directory / (prefix + "-" + std::to_string(draw_key()) + ".records");
    descriptor_ = open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), path_.string());
  }
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;

  // Removes the file of an instance that was created only for validation.
  ~RecordFile() {
    if (lseek(descriptor_, 0, SEEK_END) <= off_t{sizeof(Record)}) unlink(path_.c_str());
    close(descriptor_);
  }

  void append_records(const Record* records, size_t count) {
    const size_t size = count * sizeof(Record);
    if (write(descriptor_, records, size) != static_cast<ssize_t>(size)) {
      std::perror(path_.c_str());
      std::abort();
    }
  }
  void append_record(const Record& record) { append_records(&record, 1); }

 private:
  std::filesystem::path path_;
  int descriptor_;
};

// A payload is a token, pseudo-random bytes and a CRC-32 of both. The token depends on a key that
// each instance draws from the kernel, so no other process or restart can reproduce it.
class Source {
 public:
  Source(const talvik_plugin_context& context, const nlohmann::json& parameters)
      : Source(context.node_index, context, parameters) {}
  Source(uint32_t source, const auto& context, const nlohmann::json& parameters)
      : source_(static_cast<uint16_t>(source)),
        mean_size_(parameters.value("mean_size", 500U)),
        drop_modulus_(parameters.value("drop_modulus", 0U)),
        set_checksum_(context.set_checksum),
        file_(parameters, "source") {
    if (mean_size_ <= kMinPayloadSize || 2 * mean_size_ > context.max_payload_size) {
      throw std::invalid_argument("mean_size must be above 16 and at most half of max_size");
    }
    file_.append_record(
        {Kind::kStart, 0, source_, 0, mean_size_, drop_modulus_, key_, read_unix_time_ns()});
  }

  void add_triggers(const talvik_trigger* triggers, size_t count) {
    const int64_t unix_time_ns = read_unix_time_ns();
    std::vector<Record> records;
    for (const talvik_trigger* trigger = triggers; trigger != triggers + count; ++trigger) {
      records.push_back({Kind::kTrigger, 0, source_, trigger->run, trigger->event, trigger->time_ns,
                         0, unix_time_ns, 0, trigger->type});
      if (!is_multiple(compute_token(*trigger) >> 32, drop_modulus_)) pending_.push_back(*trigger);
    }
    file_.append_records(records.data(), records.size());
  }

  bool read_fragment(talvik_fragment_header* header) {
    if (pending_.empty()) return false;
    const talvik_trigger trigger = pending_.front();
    pending_.pop_front();
    const uint64_t token = compute_token(trigger);
    const uint32_t factor = trigger.type == kCalibrationType ? kCalibrationSizeFactor : 1;
    *header = {
        0, factor * compute_size(token), trigger.event, trigger.time_ns, trigger.run, source_, 0};
    fill_payload(reinterpret_cast<uint8_t*>(header + 1), header->payload_size, token);
    set_checksum_(header);
    file_.append_record({Kind::kFragment, 0, source_, trigger.run, trigger.event, trigger.time_ns,
                         token, read_unix_time_ns()});
    return true;
  }

 private:
  [[nodiscard]] uint64_t compute_token(const talvik_trigger& trigger) const {
    return mix_bits(key_ + trigger.run * kMultiplier + trigger.event);
  }

  [[nodiscard]] uint32_t compute_size(uint64_t token) const {
    if (token % 64 == 0) return 0;
    return kMinPayloadSize + (token >> 8) % (uint64_t{2} * (mean_size_ - kMinPayloadSize));
  }

  static void fill_payload(uint8_t* payload, uint32_t size, uint64_t token) {
    if (size == 0) return;
    for (uint32_t offset = 0; offset < size; offset += 8) {
      const uint64_t word = offset == 0 ? token : mix_bits(token + offset);
      std::memcpy(payload + offset, &word, std::min(8U, size - offset));
    }
    const uint32_t checksum = crc32_gzip_refl(0, payload, size - 4);
    std::memcpy(payload + size - 4, &checksum, 4);
  }

  uint16_t source_;
  uint32_t mean_size_;
  uint32_t drop_modulus_;
  void (*set_checksum_)(talvik_fragment_header*);
  uint64_t key_ = draw_key();
  RecordFile file_;
  std::deque<talvik_trigger> pending_;
};

// A Source that takes its triggers from trigger_hardware.py. It misses those that fire
// before the readout has started or joined the run.
class FrontEnd {
 public:
  FrontEnd(const talvik_source_context& context, const nlohmann::json& parameters)
      : source_(context.source, context, parameters),
        link_(parameters, history::HardwareLink::Channel::kTriggers) {
    for (size_t index = 0; index < context.type_size_count; ++index) {
      answered_types_.insert(context.type_sizes[index].trigger_type);
    }
  }

  int apply_transition(const talvik_transition& transition) {
    if (std::exchange(run_, transition.run) != transition.run) receive_triggers();
    return TALVIK_OK;
  }

  size_t read_fragments(const talvik_fragment_batch& batch) {
    for (const Record& record : receive_triggers()) {
      const talvik_trigger trigger{record.event, record.trigger_time_ns, record.run,
                                   record.trigger_type};
      if (record.run == run_ && (answered_types_.empty() || answered_types_.contains(trigger.type)))
        source_.add_triggers(&trigger, 1);
    }
    return talvik::fill_batch(batch,
                              [this](auto* header) { return source_.read_fragment(header); });
  }

 private:
  std::vector<Record> receive_triggers() {
    std::string& input = link_.receive_bytes();
    std::vector<Record> records(input.size() / sizeof(Record));
    input.erase(
        0, input.copy(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record)));
    return records;
  }

  Source source_;
  history::HardwareLink link_;
  std::set<uint16_t> answered_types_;  // Empty means all.
  uint32_t run_ = 0;
};

uint64_t compute_fragment_digest(const talvik_fragment& fragment) {
  if (fragment.payload == nullptr) return 0;
  if (fragment.payload_size == 0) return kEmptyDigest;
  if (fragment.payload_size < kMinPayloadSize) return kDamagedDigest;
  const auto* payload = static_cast<const uint8_t*>(fragment.payload);
  uint64_t token = 0;
  uint32_t checksum = 0;
  std::memcpy(&token, payload, 8);
  std::memcpy(&checksum, payload + fragment.payload_size - 4, 4);
  return checksum == crc32_gzip_refl(0, payload, fragment.payload_size - 4) ? token
                                                                            : kDamagedDigest;
}

// The verdict is a function of the tokens of all fragments, and is recorded before it is returned.
class Selection {
 public:
  Selection(const talvik_plugin_context& context, const nlohmann::json& parameters)
      : Selection(context.node_index, parameters) {}
  Selection(const talvik_selection_context& context, const nlohmann::json& parameters)
      : Selection(context.filter_index, parameters) {}
  Selection(uint32_t filter_index, const nlohmann::json& parameters)
      : accept_modulus_(parameters.value("accept_modulus", 10U)),
        error_modulus_(parameters.value("error_modulus", 0U)),
        crash_modulus_(parameters.value("crash_modulus", 0U)),
        hang_modulus_(parameters.value("hang_modulus", 0U)),
        slow_modulus_(parameters.value("slow_modulus", 0U)),
        sleep_time_(parameters.value("sleep_us", 0U)),
        sleep_spread_us_(parameters.value("sleep_spread_us", 0U)),
        file_(parameters, "selection") {
    file_.append_record({Kind::kStart, 0, static_cast<uint16_t>(filter_index), 0, accept_modulus_,
                         0, 0, read_unix_time_ns()});
  }

  int load_conditions(talvik_conditions& conditions) {
    loaded_block_ = {conditions.run, conditions.luminosity_block};
    std::snprintf(conditions.version, sizeof conditions.version, "%u.%u", conditions.run,
                  conditions.luminosity_block);
    return TALVIK_OK;
  }

  int select_event(const talvik_event& event, uint64_t* paths) {
    uint64_t digest = 0;
    uint16_t damaged_source = kNoSource;
    for (uint32_t source = 0; source < event.source_count; ++source) {
      const uint64_t fragment_digest = compute_fragment_digest(event.fragments[source]);
      if (fragment_digest == kDamagedDigest && damaged_source == kNoSource) {
        damaged_source = static_cast<uint16_t>(source);
      }
      digest = (digest + fragment_digest) * kMultiplier;
    }
    const uint8_t result = compute_result(digest);
    const bool has_own_conditions = loaded_block_ == std::pair(event.run, event.luminosity_block);
    const uint16_t conditions = has_own_conditions ? 1 : loaded_block_ ? 2 : 0;
    file_.append_record({Kind::kVerdict, result, damaged_source, event.run, event.event,
                         event.trigger_time_ns, digest, read_unix_time_ns(), event.luminosity_block,
                         event.trigger_type, conditions});
    std::this_thread::sleep_for(
        sleep_time_ + std::chrono::microseconds(mix_bits(digest + 6) % (sleep_spread_us_ + 1)));
    if (is_multiple(mix_bits(digest + 4), slow_modulus_)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(mix_bits(digest + 5) % 1000));
    }
    if (result == kResultCrash) std::_Exit(3);
    if (result == kResultHang) std::this_thread::sleep_for(std::chrono::hours(1));
    if (result >= kResultError) return 1;
    *paths = result;
    return 0;
  }

 private:
  [[nodiscard]] uint8_t compute_result(uint64_t digest) const {
    if (is_multiple(mix_bits(digest + 1), error_modulus_)) return kResultError;
    if (is_multiple(mix_bits(digest + 2), crash_modulus_)) return kResultCrash;
    if (is_multiple(mix_bits(digest + 3), hang_modulus_)) return kResultHang;
    return is_multiple(mix_bits(digest), accept_modulus_) ? 1 + (digest >> 32) % 3 : 0;
  }

  uint32_t accept_modulus_;
  uint32_t error_modulus_;
  uint32_t crash_modulus_;
  uint32_t hang_modulus_;
  uint32_t slow_modulus_;
  std::chrono::microseconds sleep_time_;
  uint32_t sleep_spread_us_;
  std::optional<std::pair<uint32_t, uint32_t>> loaded_block_;  // With its run.
  RecordFile file_;
};

template <typename Plugin, typename Context>
void* create_instance(const Context* context, char* error, size_t error_capacity) {
  try {
    return new Plugin(*context, nlohmann::json::parse(context->parameters));
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return nullptr;
  }
}

template <typename Plugin>
void destroy_instance(void* instance) {
  delete static_cast<Plugin*>(instance);
}

}  // namespace

const talvik_source_plugin* talvik_get_source_plugin() {
  static const talvik_source_plugin plugin = {
      TALVIK_ABI_VERSION,
      "history",
      "1",
      create_instance<Source>,
      destroy_instance<Source>,
      [](void* instance, const talvik_trigger* triggers, size_t count, int64_t /*now_ns*/) {
        static_cast<Source*>(instance)->add_triggers(triggers, count);
      },
      [](void* instance, talvik_fragment_header* fragment, int64_t /*now_ns*/) {
        return static_cast<Source*>(instance)->read_fragment(fragment) ? 1 : 0;
      }};
  return &plugin;
}

const talvik_selection_plugin* talvik_get_selection_plugin() {
  static const talvik_selection_plugin plugin = {
      TALVIK_ABI_VERSION,
      "history",
      "1",
      kPathNames.size(),
      kPathNames.data(),
      create_instance<Selection>,
      destroy_instance<Selection>,
      [](void* instance, const talvik_event* event, uint64_t* paths) {
        return static_cast<Selection*>(instance)->select_event(*event, paths);
      }};
  return &plugin;
}

#ifdef HISTORY_HARDWARE
const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static const talvik_selection_plugin_v2 plugin = {
      .abi_version = TALVIK_ABI_VERSION_2,
      .struct_size = sizeof plugin,
      .name = "history",
      .version = "1",
      .create = create_instance<Selection>,
      .destroy = destroy_instance<Selection>,
      .select =
          [](void* instance, const talvik_event* event, talvik_selection_output* output) {
            return static_cast<Selection*>(instance)->select_event(*event, output->path_bits);
          },
      .path_count = kPathNames.size(),
      .path_names = kPathNames.data(),
      .reinitialize_after_fork = [](void*, char*, size_t) -> int { return TALVIK_OK; },
      .load_conditions =
          [](void* instance, talvik_conditions* conditions, char*, size_t) {
            return static_cast<Selection*>(instance)->load_conditions(*conditions);
          }};
  return &plugin;
}

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  static const talvik_source_plugin_v2 plugin = {
      .abi_version = TALVIK_ABI_VERSION_2,
      .struct_size = sizeof plugin,
      .name = "history",
      .version = "1",
      .create = create_instance<FrontEnd>,
      .destroy = destroy_instance<FrontEnd>,
      .read_fragments =
          [](void* instance, const talvik_fragment_batch* batch, int64_t) {
            return static_cast<FrontEnd*>(instance)->read_fragments(*batch);
          },
      .apply_transition =
          [](void* instance, const talvik_transition* transition, int64_t, char*, size_t) {
            return static_cast<FrontEnd*>(instance)->apply_transition(*transition);
          }};
  return &plugin;
}
#endif

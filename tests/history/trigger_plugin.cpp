// The trigger plug-in of trigger_hardware.py, which mirrors Write and Reply.
#include <talvik/trigger.h>

#include <cstdio>
#include <cstring>
#include <deque>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>

#include "hardware_link.h"

namespace {

constexpr int64_t kWriteIntervalNs = 2'000'000;
constexpr int64_t kMaxCorruptionTimeNs = 3'000'000;

struct Write {
  uint64_t fencing_token, sequence, kind, run_id, run, credit_limit, acknowledged_end;
  int64_t luminosity_block_ns;
  int64_t initial_time_ns, initial_dead_time_ns;
  uint64_t initial_vetoed_count;
  uint64_t calibration_first_event, calibration_credit;
};

struct Reply {
  struct Record {
    uint64_t event;
    int64_t time_ns;
    uint64_t type;
  };
  uint64_t sequence;
  int64_t result, time_ns, clock_ns, dead_time_ns;
  uint64_t next_event, vetoed_count, record_count;  // The records follow.
};

class Trigger {
 public:
  explicit Trigger(const nlohmann::json& parameters)
      : link_(parameters, history::HardwareLink::Channel::kRegisters),
        corrupt_modulus_(parameters.value("corrupt_modulus", 0U)) {}

  int apply_transition(const talvik_trigger_transition& transition, int64_t now_ns) {
    if (transition.sequence != write_.sequence || write_.kind == 0) {
      write_ = {transition.fencing_token, transition.sequence,
                transition.kind,          transition.run_id,
                transition.run,           transition.credit_limit,
                write_.acknowledged_end,  transition.luminosity_block_ns};
      if (transition.kind == TALVIK_TRANSITION_START || transition.kind == TALVIK_TRANSITION_JOIN) {
        write_.acknowledged_end = transition.counters->next_event;
        write_.initial_time_ns = transition.counters->time_ns;
        write_.initial_dead_time_ns = transition.counters->dead_time_ns;
        write_.initial_vetoed_count = transition.counters->vetoed_count;
        counters_.reset();
        records_.clear();
      }
      result_ = TALVIK_PENDING;
      next_write_ns_ = 0;
    }
    exchange_messages(now_ns);
    return result_;
  }

  void set_credit_limit(uint64_t limit, int64_t now_ns) {
    write_.credit_limit = limit;
    exchange_messages(now_ns);
  }

  // Only one type has a limit.
  void set_type_credit(uint64_t first_event, uint32_t count) {
    type_credit_ = {first_event, count};
  }

  int read_counters(talvik_trigger_counters* counters, int64_t now_ns) {
    if (!counters_) return result_ == TALVIK_NO_RUN ? result_ : TALVIK_PENDING;
    *counters = *counters_;
    corrupt_reading(counters, now_ns);
    return TALVIK_OK;
  }

  size_t read_records(talvik_trigger_record* records, size_t capacity) {
    size_t count = 0;
    for (; count < capacity && !records_.empty(); records_.pop_front())
      records[count++] = records_.front();
    return count;
  }

 private:
  // One call in `corrupt_modulus` flips a bit, which stays flipped for up to kMaxCorruptionTimeNs.
  void corrupt_reading(talvik_trigger_counters* counters, int64_t now_ns) {
    if (corrupt_modulus_ != 0 && generator_() % corrupt_modulus_ == 0) {
      corrupt_bit_ = std::uniform_int_distribution<size_t>(8 * sizeof counters->struct_size,
                                                           8 * sizeof *counters - 1)(generator_);
      corruption_end_ns_ =
          now_ns + std::uniform_int_distribution<int64_t>(1, kMaxCorruptionTimeNs)(generator_);
    }
    if (now_ns < corruption_end_ns_)
      reinterpret_cast<uint8_t*>(counters)[corrupt_bit_ / 8] ^= 1U << (corrupt_bit_ % 8);
  }

  void exchange_messages(int64_t now_ns) {
    if (std::string& input = link_.receive_bytes(); input.size() >= sizeof reply_) {
      std::memcpy(&reply_, input.data(), sizeof reply_);
      if (input.size() < sizeof reply_ + reply_.record_count * sizeof(Reply::Record)) return;
      if (reply_.sequence == write_.sequence) handle_reply(input.data() + sizeof reply_);
      input.clear();
      is_reply_pending_ = false;
    }
    if (is_reply_pending_ || now_ns < next_write_ns_) return;
    next_write_ns_ = now_ns + kWriteIntervalNs;
    is_reply_pending_ = true;
    std::tie(write_.calibration_first_event, write_.calibration_credit) = type_credit_;
    link_.send_bytes(&write_, sizeof write_);
  }

  void handle_reply(const char* records) {
    result_ = static_cast<int>(reply_.result);
    if (result_ != TALVIK_OK) return;
    for (size_t index = 0; index < reply_.record_count; ++index) {
      Reply::Record record{};
      std::memcpy(&record, records + index * sizeof record, sizeof record);
      if (record.event >= write_.acknowledged_end)
        records_.push_back({record.event, record.time_ns, static_cast<uint16_t>(record.type)});
    }
    write_.acknowledged_end = std::max(write_.acknowledged_end, reply_.next_event);
    const int64_t block = reply_.time_ns / write_.luminosity_block_ns;
    counters_ = {sizeof(talvik_trigger_counters),
                 static_cast<uint32_t>(block),
                 block * write_.luminosity_block_ns,
                 reply_.time_ns,
                 reply_.next_event,
                 reply_.vetoed_count,
                 reply_.dead_time_ns,
                 reply_.clock_ns};
  }

  history::HardwareLink link_;
  uint32_t corrupt_modulus_;
  std::mt19937_64 generator_{std::random_device{}()};
  size_t corrupt_bit_ = 0;
  int64_t corruption_end_ns_ = 0;
  bool is_reply_pending_ = false;
  Write write_{};
  std::pair<uint64_t, uint64_t> type_credit_;
  Reply reply_{};
  int64_t next_write_ns_ = 0;
  int result_ = TALVIK_PENDING;
  std::optional<talvik_trigger_counters> counters_;
  std::deque<talvik_trigger_record> records_;
};

Trigger& get_trigger(void* instance) { return *static_cast<Trigger*>(instance); }

void* create_trigger(const talvik_trigger_context* context, char* error, size_t error_capacity) {
  try {
    return new Trigger(nlohmann::json::parse(context->parameters));
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return nullptr;
  }
}

}  // namespace

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static const talvik_trigger_plugin_v2 plugin = {
      .abi_version = TALVIK_ABI_VERSION_2,
      .struct_size = sizeof plugin,
      .name = "history",
      .version = "1",
      .create = create_trigger,
      .destroy = [](void* instance) { delete &get_trigger(instance); },
      .apply_transition =
          [](void* instance, const talvik_trigger_transition* transition, int64_t now_ns, char*,
             size_t) { return get_trigger(instance).apply_transition(*transition, now_ns); },
      .set_credit_limit =
          [](void* instance, uint64_t limit, int64_t now_ns) {
            get_trigger(instance).set_credit_limit(limit, now_ns);
          },
      .read_counters =
          [](void* instance, talvik_trigger_counters* counters, int64_t now_ns) {
            return get_trigger(instance).read_counters(counters, now_ns);
          },
      .read_records =
          [](void* instance, talvik_trigger_record* records, size_t capacity) {
            return get_trigger(instance).read_records(records, capacity);
          },
      .set_type_credit =
          [](void* instance, uint16_t, uint64_t first_event, uint32_t count, int64_t) {
            get_trigger(instance).set_type_credit(first_event, count);
          }};
  return &plugin;
}

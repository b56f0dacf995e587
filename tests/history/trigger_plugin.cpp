// The trigger plug-in of trigger_hardware.py, which mirrors Write and Reply.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <talvik/trigger.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <deque>
#include <nlohmann/json.hpp>
#include <optional>
#include <system_error>

namespace {

constexpr int64_t kWriteIntervalNs = 2'000'000;
constexpr size_t kMaxRecordCount = 8192;

struct Write {
  uint64_t fencing_token, sequence, kind, run_id, run, credit_limit, acknowledged_end;
  int64_t luminosity_block_ns;
  int64_t initial_time_ns, initial_dead_time_ns;
  uint64_t initial_vetoed_count;
};

struct Reply {
  struct Record {
    uint64_t event;
    int64_t time_ns;
  };
  uint64_t sequence;
  int64_t result, time_ns, clock_ns, dead_time_ns;
  uint64_t next_event, vetoed_count, record_count;
  std::array<Record, kMaxRecordCount> records;
};

class Trigger {
 public:
  // A socket's path is limited to 107 bytes, so the directory is named by its descriptor.
  explicit Trigger(const std::string& record_directory) {
    const int directory = open(record_directory.c_str(), O_PATH | O_CLOEXEC);
    sockaddr_un address{.sun_family = AF_UNIX};
    std::snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d/hardware.socket",
                  directory);
    const bool is_connected =
        connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
    const int error = errno;
    close(directory);
    if (is_connected) return;
    close(socket_);
    throw std::system_error(error, std::generic_category(), record_directory + "/hardware.socket");
  }
  Trigger(const Trigger&) = delete;
  Trigger& operator=(const Trigger&) = delete;
  ~Trigger() { close(socket_); }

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

  int read_counters(talvik_trigger_counters* counters) const {
    if (!counters_) return result_ == TALVIK_NO_RUN ? result_ : TALVIK_PENDING;
    *counters = *counters_;
    return TALVIK_OK;
  }

  size_t read_records(talvik_trigger_record* records, size_t capacity) {
    size_t count = 0;
    for (; count < capacity && !records_.empty(); records_.pop_front())
      records[count++] = records_.front();
    return count;
  }

 private:
  void exchange_messages(int64_t now_ns) {
    while (recv(socket_, &reply_, sizeof reply_, MSG_DONTWAIT) > 0) {
      if (reply_.sequence == write_.sequence) handle_reply();
    }
    if (now_ns < next_write_ns_) return;
    next_write_ns_ = now_ns + kWriteIntervalNs;
    send(socket_, &write_, sizeof write_, MSG_DONTWAIT | MSG_NOSIGNAL);  // The next one repeats it.
  }

  void handle_reply() {
    result_ = static_cast<int>(reply_.result);
    if (result_ != TALVIK_OK) return;
    for (size_t index = 0; index < reply_.record_count; ++index) {
      const auto [event, time_ns] = reply_.records.at(index);
      if (event >= write_.acknowledged_end) records_.push_back({event, time_ns});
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

  int socket_ = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  Write write_{};
  Reply reply_{};
  int64_t next_write_ns_ = 0;
  int result_ = TALVIK_PENDING;
  std::optional<talvik_trigger_counters> counters_;
  std::deque<talvik_trigger_record> records_;
};

Trigger& get_trigger(void* instance) { return *static_cast<Trigger*>(instance); }

void* create_trigger(const talvik_trigger_context* context, char* error, size_t error_capacity) {
  try {
    return new Trigger(nlohmann::json::parse(context->parameters).at("record_directory"));
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return nullptr;
  }
}

}  // namespace

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static const talvik_trigger_plugin_v2 plugin = {
      TALVIK_ABI_VERSION_2,
      sizeof plugin,
      "history",
      "1",
      create_trigger,
      [](void* instance) { delete &get_trigger(instance); },
      [](void* instance, const talvik_trigger_transition* transition, int64_t now_ns, char*,
         size_t) { return get_trigger(instance).apply_transition(*transition, now_ns); },
      [](void* instance, uint64_t limit, int64_t now_ns) {
        get_trigger(instance).set_credit_limit(limit, now_ns);
      },
      [](void* instance, talvik_trigger_counters* counters, int64_t) {
        return get_trigger(instance).read_counters(counters);
      },
      [](void* instance, talvik_trigger_record* records, size_t capacity) {
        return get_trigger(instance).read_records(records, capacity);
      }};
  return &plugin;
}

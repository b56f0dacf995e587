#include "simulation/log_model.h"

namespace talvik::simulation {
namespace {

constexpr Duration kMaxRequestTimeout = 200ms;
constexpr Duration kMaxLateDelay = 600ms;

size_t count_response_bytes(const LogHead& /*head*/) { return 0; }

size_t count_response_bytes(const LogSnapshot& snapshot) {
  size_t size = snapshot.checkpoint.size();
  for (const Bytes& entry : snapshot.entries) size += entry.size();
  return size;
}

}  // namespace

class LogModel::Client final : public OutcomeLog {
 public:
  Client(LogModel& log, Process& process) : log_(log), process_(process) {}

  void write(const LogWrite& write, WriteCallback callback) override {
    log_.on_request(write);
    submit(
        &write, [&log = log_, write] { return log.apply_write(write); }, std::move(callback));
  }

  void read(uint64_t from_sequence, bool with_checkpoint, ReadCallback callback) override {
    submit(
        nullptr, [=, &log = log_] { return log.take_snapshot(from_sequence, with_checkpoint); },
        std::move(callback));
  }

 private:
  // The operation takes effect even if the process stops first.
  template <class Operation, class Callback>
  void submit(const LogWrite* write, Operation operation, Callback callback) {
    Simulator& simulator = log_.simulator_;
    const Fault fault = log_.choose_fault(process_.get_id().index, write);
    simulator.trace("log: manager:{} {} fault={}", process_.get_id().index,
                    write != nullptr ? "writes" : "reads", static_cast<int>(fault));
    const Duration delay =
        (write != nullptr ? log_.queue_write(*write) : 0ns) +
        simulator.draw_duration(50us, fault == Fault::kApplyLate ? kMaxLateDelay : log_.max_delay_);
    if (fault != Fault::kNone) {
      process_.post(simulator.draw_duration(5ms, kMaxRequestTimeout),
                    [callback](Time now) { callback(std::nullopt, now); });
      if (fault != Fault::kLoseRequest) simulator.schedule(delay, std::move(operation));
      return;
    }
    auto respond = [&log = log_, &process = process_, generation = process_.get_generation(),
                    response_delay = simulator.draw_duration(50us, log_.max_delay_),
                    operation = std::move(operation), callback = std::move(callback)]() mutable {
      auto result = operation();
      const size_t size = count_response_bytes(result);
      log.carry_message(
          process.get_id().index, false, size,
          [=, &process, result = std::move(result), callback = std::move(callback)]() mutable {
            if (process.get_generation() != generation) return;
            process.post(response_delay,
                         [result = std::move(result), callback = std::move(callback)](
                             Time now) mutable { callback(std::move(result), now); });
          });
    };
    log_.carry_message(process_.get_id().index, true,
                       write != nullptr ? write->entry.size() + write->checkpoint.size() : 0,
                       [&simulator, delay, respond = std::move(respond)]() mutable {
                         simulator.schedule(delay, std::move(respond));
                       });
  }

  LogModel& log_;
  Process& process_;
};

std::unique_ptr<OutcomeLog> LogModel::create_client(Process& process) {
  return std::make_unique<Client>(*this, process);
}

Duration LogModel::queue_write(const LogWrite& write) {
  idle_time_ = std::max(idle_time_, simulator_.get_time()) +
               from_seconds(1e-9 * write_ns_per_byte * static_cast<double>(write.entry.size()));
  return idle_time_ - simulator_.get_time();
}

LogHead LogModel::apply_write(const LogWrite& write) {
  if (contents.head != write.expected) return contents.head;
  contents.head = write.next;
  if (!write.entry.empty()) contents.entries[write.next.position.sequence] = write.entry;
  if (!write.checkpoint.empty()) contents.checkpoint = write.checkpoint;
  contents.entries.erase(contents.entries.begin(),
                         contents.entries.lower_bound(write.next.first_sequence));
  on_commit(write);
  return contents.head;
}

LogSnapshot LogModel::take_snapshot(uint64_t from_sequence, bool with_checkpoint) {
  LogSnapshot snapshot{contents.head, with_checkpoint ? contents.checkpoint : Bytes()};
  const size_t max_count = simulator_.draw_choice<size_t>({1, 8, 64, 64});
  for (auto entry = contents.entries.lower_bound(from_sequence);
       entry != contents.entries.end() && snapshot.entries.size() < max_count; ++entry) {
    snapshot.entries.push_back(entry->second);
  }
  return snapshot;
}

}  // namespace talvik::simulation

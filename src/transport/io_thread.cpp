#include "transport/io_thread.h"

#include <sys/epoll.h>

#include "transport/send_queue_limit.h"

namespace talvik {
namespace {

constexpr Duration kCoalescingInterval = 500us;
constexpr size_t kScratchSize = 64 << 10;
// The thread stops reading while the node's thread is this far behind, so that a commit waits
// behind about a millisecond of reports at most.
constexpr size_t kMaxUndeliveredSize = 128 << 10;

/// Precedes each body in a batch.
struct Record {
  IoThread::ConnectionId id;
  uint32_t body_size = 0;
  MessageType type{};
  FrameReader::Result result = FrameReader::kOpen;
};

void append_record(Bytes& batch, Record record, ByteView body) {
  record.body_size = static_cast<uint32_t>(body.size());
  Encoder(batch).write_bytes(view_object(record));
  Encoder(batch).write_bytes(body);
}

void for_each_record(ByteView batch, const auto& function) {
  for (Record record; !batch.empty(); batch = batch.subspan(sizeof record + record.body_size)) {
    std::memcpy(&record, batch.data(), sizeof record);
    function(record, batch.subspan(sizeof record, record.body_size));
  }
}

}  // namespace

class IoThread::Connection final : public FrameHandler {
 public:
  Connection(IoThread& owner, ConnectionId id, FrameReader reader, FrameWriter writer)
      : owner_(owner), id_(id), reader_(std::move(reader)), writer_(std::move(writer)) {
    owner_.loop_.watch(id_.socket, EPOLLIN,
                       [this](uint32_t events, Time) { handle_events(events); });
    flush();
  }

  /// Returns true if the frame is the first that waits for `flush`.
  bool write_frame(MessageType type, ByteView body, Time now) {
    const size_t queued_size = writer_.get_queued_size();
    if (queue_limit_.is_exceeded(queued_size, owner_.max_queued_size_, now))
      end(FrameReader::kSendQueueFull);
    if (!has_ended_) writer_.write_frame(type, body);
    return queued_size == 0;
  }

  void flush() {
    if (has_ended_) return;
    if (!writer_.flush()) return end(FrameReader::kClosed);
    const bool is_full = writer_.get_queued_size() > 0;
    if (std::exchange(is_full_, is_full) != is_full) {
      owner_.loop_.modify(id_.socket, is_full ? EPOLLIN | EPOLLOUT : EPOLLIN);
    }
  }

  void end(FrameReader::Result result) {
    if (std::exchange(has_ended_, true)) return;
    owner_.loop_.unwatch(id_.socket);
    append_record(owner_.inbox_, {.id = id_, .result = result}, {});
  }

 private:
  void handle_events(uint32_t events) {
    if ((events & EPOLLOUT) != 0) flush();
    if (has_ended_ || events == EPOLLOUT) return;
    owner_.timer_.count_operations(1);
    const FrameReader::Result result = reader_.read_frames(*this, owner_.scratch_);
    if (result != FrameReader::kOpen) end(result);
  }

  size_t get_max_body_size() const override { return kMaxBodySize; }
  bool is_closing() const override { return has_ended_; }
  PayloadTarget get_payload_target(const FrameHeader& /*header*/, ByteView /*body*/) override {
    return {};
  }
  bool handle_frame(const FrameHeader& header, ByteView body) override {
    append_record(owner_.inbox_, {.id = id_, .type = header.type}, body);
    return true;
  }

  IoThread& owner_;
  ConnectionId id_;
  FrameReader reader_;
  FrameWriter writer_;
  SendQueueLimit queue_limit_;
  bool is_full_ = false;
  bool has_ended_ = false;
};

IoThread::IoThread(EventLoop& node_loop, size_t max_queued_size, Handler handler)
    : node_loop_(node_loop),
      max_queued_size_(max_queued_size),
      handler_(std::move(handler)),
      scratch_(kScratchSize) {
  loop_.set_coalescing_interval(kCoalescingInterval);
  loop_.add_poller([this](Time) {
    deliver_frames();
    timer_.measure_thread();
    return kNever;
  });
  thread_ = std::thread([this] { loop_.run(); });
  pthread_setname_np(thread_.native_handle(), "talvik-io");
}

IoThread::~IoThread() {
  is_stopping_ = true;
  loop_.stop();
  thread_.join();
}

void IoThread::add_connection(ConnectionId id, FrameReader reader, FrameWriter writer) {
  loop_.post([this, id, reader = std::move(reader), writer = std::move(writer)](Time) {
    connections_[id.socket] = std::make_unique<Connection>(*this, id, reader, writer);
  });
}

void IoThread::remove_connection(FileDescriptor socket) {
  flush();
  loop_.post([this, socket = std::make_shared<FileDescriptor>(std::move(socket))](Time) {
    connections_.extract(socket->get()).mapped()->end(FrameReader::kClosed);
  });
}

void IoThread::send_frame(ConnectionId id, MessageType type, ByteView body) {
  append_record(outbox_, {.id = id, .type = type}, body);
}

void IoThread::flush() {
  if (outbox_.empty()) return;
  loop_.post([this, records = outbox_](Time now) { write_frames(records, now); });
  outbox_.clear();
}

void IoThread::write_frames(ByteView records, Time now) {
  std::vector<Connection*> unflushed;
  for_each_record(records, [&](const Record& record, ByteView body) {
    Connection& connection = *connections_.at(record.id.socket);
    if (connection.write_frame(record.type, body, now)) unflushed.push_back(&connection);
  });
  for (Connection* connection : unflushed) connection->flush();
  timer_.count_operations(std::ssize(unflushed));
}

void IoThread::deliver_frames() {
  if (inbox_.empty()) return;
  undelivered_size_ += inbox_.size();
  node_loop_.post([this, records = inbox_](Time now) {
    for_each_record(records, [&](const Record& record, ByteView body) {
      handler_(record.id, record.result, record.type, body, now);
    });
    timer_.add_external_time(get_monotonic_time() - now);
    undelivered_size_ -= records.size();
  });
  inbox_.clear();
  // Assignments and releases still go out while the thread does not read.
  while (undelivered_size_ > kMaxUndeliveredSize && !is_stopping_) {
    std::this_thread::sleep_for(kCoalescingInterval / 4);
    loop_.run_tasks();
  }
  if (!inbox_.empty()) loop_.request_poll(Time{});
}

}  // namespace talvik

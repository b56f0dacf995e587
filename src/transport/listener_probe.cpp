#include "transport/listener_probe.h"

#include <sys/epoll.h>

#include "transport/sockets.h"

namespace talvik {

ListenerProbe::ListenerProbe(EventLoop& loop, FileDescriptor socket,
                             std::function<void()> on_refusal)
    : loop_(loop), socket_(std::move(socket)), on_refusal_(std::move(on_refusal)) {
  if (socket_) loop_.watch(socket_.get(), EPOLLOUT, [this](uint32_t, Time) { handle_answer(); });
}

void ListenerProbe::handle_answer() {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0 || is_connected(socket_.get())) close_socket();
  if (error == ECONNREFUSED) on_refusal_();
}

void ListenerProbe::close_socket() {
  if (socket_) loop_.unwatch(socket_.get());
  socket_ = FileDescriptor();
}

}  // namespace talvik

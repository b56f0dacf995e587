// The bytes that an HTTP server receives on one connection.
#include "fuzz/fuzz_input.h"
#include "http/connection.h"

// The first byte sets the size of the pieces in which the rest arrives.
int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace talvik;
  if (size == 0) return 0;
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
                    "socketpair");
  const FileDescriptor sender(sockets[0]);
  const std::atomic<bool> stopping = false;
  HttpConnection connection{FileDescriptor(sockets[1]), nullptr, stopping};
  const std::string input(data + 1, data + size);
  const size_t piece_size = data[0] + 1;
  for (size_t offset = 0; offset < input.size(); offset += piece_size) {
    send(sender.get(), &input[offset], std::min(piece_size, input.size() - offset), 0);
    if (connection.receive_request() != HttpConnection::Progress::kWaiting) break;
  }
  std::string request(connection.get_buffered_size(), 0);
  connection.read(request.data(), request.size());
  fuzz::check_invariant(input.starts_with(request) &&
                        request.size() <=
                            HttpConnection::kMaxHeaderSize + HttpConnection::kMaxBodySize);
  return 0;
}

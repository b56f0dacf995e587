#include "http/listener.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "support/reserved_port.h"

namespace talvik {
namespace {

TEST(HttpListenerTest, free_the_worker_while_a_client_does_not_read) {
  const ReservedPort port;
  const int buffer_size = 2048;  // Accepted sockets inherit it.
  setsockopt(port.get_descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof buffer_size);
  ASSERT_EQ(listen(port.get_descriptor(), SOMAXCONN), 0);
  std::string response;
  while (response.size() < 50'000) response += std::to_string(response.size());
  std::counting_semaphore<> written_responses(0);
  const HttpListener listener(port.get_descriptor(), nullptr, 1, [&](HttpConnection& connection) {
    const size_t first_size = response.size() / 2;
    if (connection.write(response.data(), first_size) > 0 &&
        connection.write(response.data() + first_size, response.size() - first_size) > 0)
      written_responses.release();
  });

  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(port.get_port()),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
  std::array<FileDescriptor, 2> clients;
  for (FileDescriptor& client : clients) {
    client = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
    setsockopt(client.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size);
    ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
    ASSERT_EQ(send(client.get(), kRequest.data(), kRequest.size(), 0), std::ssize(kRequest));
    ASSERT_TRUE(written_responses.try_acquire_for(20s));
  }
  for (const FileDescriptor& client : clients) {
    std::string received(response.size(), ' ');
    recv(client.get(), received.data(), received.size(), MSG_WAITALL);
    EXPECT_TRUE(received == response);
  }
}

}  // namespace
}  // namespace talvik

#include "node/buffer_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/shared_memory.h"

namespace talvik {
namespace {

/// The message FDSTORE=1 of sd_notify(3). `socket_name` is a path, or "@" and an abstract name.
bool store_descriptor(std::string_view socket_name, int descriptor) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t name_size = socket_name.copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  std::string text = "FDSTORE=1\nFDNAME=fragments";
  iovec part{text.data(), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  const msghdr message{
      .msg_name = &address,
      .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + name_size),
      .msg_iov = &part,
      .msg_iovlen = 1,
      .msg_control = control.data(),
      .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return sendmsg(sender.get(), &message, MSG_NOSIGNAL) >= 0;
}

}  // namespace

void provide_buffer_file() {
  if (std::getenv("LISTEN_FDS") != nullptr) return;
  const int descriptor = dup(create_buffer_file().get());
  check_system_call(dup2(descriptor, kInheritedDescriptor) >= 0, "dup2 of the fragment buffer");
  if (descriptor != kInheritedDescriptor) close(descriptor);
  setenv("LISTEN_FDS", "1", 1);
  const char* socket_name = std::getenv("NOTIFY_SOCKET");
  if (socket_name != nullptr && !store_descriptor(socket_name, kInheritedDescriptor)) {
    fmt::print(stderr,
               "the buffer will not outlive this process: sendmsg to NOTIFY_SOCKET={} failed: {}\n",
               socket_name, std::strerror(errno));
  }
}

FileDescriptor open_buffer_file(size_t size) {
  // Only shared memory has seals, so this refuses a socket or a file on a disk.
  check_system_call(fcntl(kInheritedDescriptor, F_GET_SEALS) >= 0,
                    "F_GET_SEALS of the buffer that LISTEN_FDS announces");
  FileDescriptor file(fcntl(kInheritedDescriptor, F_DUPFD_CLOEXEC, 0));
  check_system_call(static_cast<bool>(file), "F_DUPFD_CLOEXEC");
  const auto file_size = static_cast<off_t>(size);
  if (lseek(file.get(), 0, SEEK_END) != file_size) {
    check_system_call(ftruncate(file.get(), 0) == 0 && ftruncate(file.get(), file_size) == 0,
                      "ftruncate of the fragment buffer");
  }
  return file;
}

}  // namespace talvik

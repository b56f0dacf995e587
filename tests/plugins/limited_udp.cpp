// For LD_PRELOAD: gives UDP sockets the limit that the variable TALVIK_TEST_UDP_LIMIT names.
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string_view>

namespace {

constexpr int kDefaultMaxBufferSize = 212'992;

bool has_limit(std::string_view name) {
  const char* limit = std::getenv("TALVIK_TEST_UDP_LIMIT");
  return limit != nullptr && limit == name;
}

int fail_with_error(int error) {
  errno = error;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  const cmsghdr* control = CMSG_FIRSTHDR(message);
  if (control != nullptr && control->cmsg_level == SOL_UDP && has_limit("no_segmentation"))
    return fail_with_error(EIO);
  if (message->msg_namelen == sizeof(sockaddr_in) && has_limit("firewall"))
    return fail_with_error(EPERM);
  return syscall(SYS_sendmsg, socket, message, flags);
}

int sendmmsg(int socket, mmsghdr* messages, unsigned /*count*/, int flags) {
  const ssize_t size = sendmsg(socket, &messages->msg_hdr, flags);
  messages->msg_len = static_cast<unsigned>(size);
  return size < 0 ? -1 : 1;
}

int getsockopt(int socket, int level, int name, void* value, socklen_t* size) noexcept {
  if (level == IPPROTO_IP && name == IP_MTU) {
    *static_cast<int*>(value) = 1500;  // Loopback's MTU rarely needs segmentation.
    return 0;
  }
  return static_cast<int>(syscall(SYS_getsockopt, socket, level, name, value, size));
}

int setsockopt(int socket, int level, int name, const void* value, socklen_t size) noexcept {
  const bool is_send = has_limit("small_send_buffer");
  if (level == SOL_SOCKET && (is_send || has_limit("small_buffer"))) {
    if (name == (is_send ? SO_SNDBUFFORCE : SO_RCVBUFFORCE)) return fail_with_error(EPERM);
    if (name == (is_send ? SO_SNDBUF : SO_RCVBUF))
      value = &std::min(*static_cast<const int*>(value), kDefaultMaxBufferSize);
  }
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, value, size));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

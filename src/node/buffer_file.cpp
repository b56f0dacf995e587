#include "node/buffer_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/buffer_flag.h"
#include "base/checksum.h"
#include "base/log.h"

namespace talvik {
namespace {

/// Raise kBufferLayoutVersion with each change.
struct StoredSizes {
  struct Identity {
    uint32_t layout_version = 0;
    uint32_t source = 0;
    uint32_t max_payload_size = 0;
    uint32_t max_large_count = 0;
    bool operator==(const Identity&) const = default;
  } identity;
  uint64_t base_size = 0;
  uint64_t extension_size = 0;
  uint64_t reserve_size = 0;
  uint64_t max_held_events = 0;
  uint64_t checksum = 0;  ///< Of the other fields.
  bool operator==(const StoredSizes&) const = default;
};

uint64_t compute_checksum(const StoredSizes& sizes) {
  return compute_crc64(view_object(sizes).first(offsetof(StoredSizes, checksum)));
}

StoredSizes create_sizes(const ReadoutSettings& settings) {
  const BufferSettings& buffer = settings.buffer;
  StoredSizes sizes{{kBufferLayoutVersion, buffer.source, buffer.max_payload_size,
                     buffer.large_fragments.max_count},
                    settings.layout.get_base_size(),
                    settings.layout.get_extension_size(),
                    settings.reserve_size,
                    buffer.max_held_events};
  sizes.checksum = compute_checksum(sizes);
  return sizes;
}

/// Returns `count` entries, which are zero if the file is too short.
std::vector<StoredSizes> read_sizes(int descriptor, size_t count) {
  std::vector<StoredSizes> sizes(count);
  const auto table_size = static_cast<off_t>(std::span(sizes).size_bytes());
  const off_t offset = lseek(descriptor, 0, SEEK_END) - 1 - table_size;
  check_system_call(offset < 0 || pread(descriptor, sizes.data(), table_size, offset) >= 0,
                    "pread of the fragment buffer");
  return sizes;
}

void adopt_sizes(ReadoutSettings& settings, const StoredSizes& stored) {
  const StoredSizes configured = create_sizes(settings);
  if (stored == configured || stored.identity != configured.identity ||
      stored.checksum != compute_checksum(stored)) {
    return;
  }
  spdlog::warn(
      "source={} keeps buffer_size={} and extension_size={}, because a run needs its "
      "buffer; restart it between runs for buffer_size={} and extension_size={}",
      settings.buffer.source, stored.base_size, stored.extension_size, configured.base_size,
      configured.extension_size);
  settings.layout = {stored.base_size, stored.extension_size,
                     settings.layout.get_max_fragment_size()};
  settings.reserve_size = stored.reserve_size;
  settings.buffer.max_held_events = stored.max_held_events;
}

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

BufferFile::BufferFile(const Config& config, const std::vector<NodeId>& nodes) {
  // Only shared memory has seals, so this refuses a socket or a file on a disk.
  check_system_call(fcntl(kInheritedDescriptor, F_GET_SEALS) >= 0,
                    "F_GET_SEALS of the buffer that LISTEN_FDS announces");
  FileDescriptor file(fcntl(kInheritedDescriptor, F_DUPFD_CLOEXEC, 0));
  check_system_call(static_cast<bool>(file), "F_DUPFD_CLOEXEC");
  const bool is_needed = read_buffer_flag(file.get());
  const std::vector<StoredSizes> previous_sizes = read_sizes(file.get(), nodes.size());
  std::vector<StoredSizes> sizes;
  size_t end_offset = 0;
  for (const NodeId node : nodes) {
    ReadoutSettings settings(config, node.index);
    if (is_needed) adopt_sizes(settings, previous_sizes[sizes.size()]);
    sizes.push_back(create_sizes(settings));
    parts_.push_back({settings, round_up(end_offset, SharedMemory::kHugePageSize)});
    end_offset = parts_.back().offset + settings.layout.get_size();
  }
  const size_t table_size = std::span(sizes).size_bytes();
  const auto file_size = static_cast<off_t>(end_offset + table_size + 1);
  if (sizes != previous_sizes || lseek(file.get(), 0, SEEK_END) != file_size) {
    if (is_needed) {
      spdlog::warn(
          "discarding a buffer of other sources, another fragments.max_size or another "
          "layout version, although a run needed it");
    }
    check_system_call(ftruncate(file.get(), 0) == 0 && ftruncate(file.get(), file_size) == 0,
                      "ftruncate of the fragment buffer");
    check_system_call(pwrite(file.get(), sizes.data(), table_size,
                             static_cast<off_t>(end_offset)) == static_cast<ssize_t>(table_size),
                      "pwrite to the fragment buffer");
  }
  memory_.emplace(std::move(file), SharedMemory::Access::kReadWrite);
}

}  // namespace talvik

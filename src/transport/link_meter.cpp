#include "transport/link_meter.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <unistd.h>

#include <charconv>
#include <memory>
#include <utility>

namespace talvik {
namespace {

FileDescriptor open_attribute(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// Returns 0 if `file` holds no unsigned number. An unknown speed reads as -1.
double read_number(const FileDescriptor& file) {
  std::array<char, 32> text{};
  const ssize_t size = std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0);
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + size, value);
  return static_cast<double>(value);
}

// A veth pair or a tunnel states a fixed speed that does not limit it. A bond or a VLAN links to
// the interfaces below it.
bool has_hardware(const std::filesystem::path& directory) {
  std::error_code error;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(directory, error), [](const auto& entry) {
        const std::string name = entry.path().filename();
        return name == "device" || (name.starts_with("lower_") && has_hardware(entry.path()));
      });
}

}  // namespace

LinkMeter::LinkMeter(const std::filesystem::path& directory) {
  if (!has_hardware(directory)) return;
  speed_ = open_attribute(directory / "speed");
  carrier_changes_ = open_attribute(directory / "carrier_changes");
  sent_.file = open_attribute(directory / "statistics/tx_bytes");
  received_.file = open_attribute(directory / "statistics/rx_bytes");
}

void LinkMeter::read_link_times(LoadCounters& counters) {
  if (!speed_) return;
  // A link negotiates its speed each time it comes up. Reading that waits for the kernel's RTNL
  // lock.
  if (const double count = read_number(carrier_changes_);
      std::exchange(carrier_change_count_, count) != count) {
    bytes_per_second_ = read_number(speed_) * 1e6 / 8;
  }
  counters.link_send_time = update_time(sent_);
  counters.link_receive_time = update_time(received_);
}

Duration LinkMeter::update_time(Direction& direction) const {
  if (bytes_per_second_ == 0) return direction.time;
  const double byte_count = read_number(direction.file);
  // Some drivers reset their counters with the link.
  const double added_count =
      std::max(byte_count - std::exchange(direction.byte_count, byte_count), 0.0);
  return direction.time += from_seconds(added_count / bytes_per_second_);
}

std::filesystem::path find_interface_directory(in_addr address) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* candidate = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (candidate != nullptr && candidate->sin_family == AF_INET &&
        candidate->sin_addr.s_addr == address.s_addr) {
      const std::string_view label = entry->ifa_name;  // That of an alias is like "eth0:1".
      return std::filesystem::path("/sys/class/net") / label.substr(0, label.find(':'));
    }
  }
  return {};
}

}  // namespace talvik

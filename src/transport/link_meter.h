#pragma once

#include <netinet/in.h>

#include <filesystem>

#include "base/system.h"
#include "wire/load_meter.h"

namespace talvik {

/// Reads from sysfs how long a network interface has been sending and receiving.
class LinkMeter {
 public:
  /// `directory` is that of the interface, such as /sys/class/net/eth0. The meter reads nothing
  /// unless the interface has hardware below it that states its rate.
  explicit LinkMeter(const std::filesystem::path& directory);

  void read_link_times(LoadCounters& counters);

 private:
  struct Direction {
    FileDescriptor file;
    double byte_count = 0;
    Duration time{};
  };

  Duration update_time(Direction& direction) const;

  FileDescriptor speed_;
  FileDescriptor carrier_changes_;
  std::optional<double> carrier_change_count_;  // When `speed_` was last read.
  double bytes_per_second_ = 0;
  Direction sent_;
  Direction received_;
};

/// Returns the sysfs directory of the interface that has `address`, or an empty path.
std::filesystem::path find_interface_directory(in_addr address);

}  // namespace talvik

#include "testbed/network/delay_line.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace talvik {
namespace {

FileDescriptor create_tap(const NetworkDevice& device) {
  FileDescriptor tap;
  device.network_namespace->run_inside([&] {
    tap = FileDescriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC | O_NONBLOCK));
    // The virtio header carries the checksum offload state, so nobody computes checksums.
    ifreq request{};
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    device.name.copy(request.ifr_name, IFNAMSIZ - 1);
    check_system_call(tap && ioctl(tap.get(), TUNSETIFF, &request) == 0 &&
                          ioctl(tap.get(), TUNSETOFFLOAD, TUN_F_CSUM) == 0,
                      "a link delay needs tap devices (CONFIG_TUN) and access to /dev/net/tun");
  });
  return tap;
}

}  // namespace

DelayLine::DelayLine(const std::array<NetworkDevice, 2>& devices)
    : taps_{create_tap(devices[0]), create_tap(devices[1])} {
  for (const size_t side : {0, 1}) {
    // Edge-triggered, because a tap reports EPOLLERR for as long as it is down.
    thread_.get_loop().watch(taps_[side].get(), EPOLLIN | EPOLLET,
                             [this, side](uint32_t, Time now) { receive_frames(side, now); });
  }
  thread_.start(
      [this](Time now) { return std::min(forward_frames(0, now), forward_frames(1, now)); });
}

void DelayLine::receive_frames(size_t side, Time now) {
  for (ssize_t size = 0; (size = read(taps_[side].get(), buffer_.data(), buffer_.size())) > 0;) {
    frames_[side].push_back({now, Bytes(buffer_.begin(), buffer_.begin() + size)});
  }
}

Time DelayLine::forward_frames(size_t side, Time now) {
  const Duration delay = delay_;
  for (std::deque<DelayedFrame>& frames = frames_[side]; !frames.empty(); frames.pop_front()) {
    const DelayedFrame& frame = frames.front();
    if (frame.arrival_time + delay > now) return frame.arrival_time + delay;
    // It fails only while the other device is down, when a real link loses the frame too.
    std::ignore = write(taps_[1 - side].get(), frame.bytes.data(), frame.bytes.size());
  }
  return kNever;
}

}  // namespace talvik

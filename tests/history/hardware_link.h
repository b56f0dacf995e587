// The byte stream between a recording plug-in and trigger_hardware.py.
#pragma once

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <system_error>

namespace history {

// With the parameter `hardware_host`, a TCP connection to `hardware_port` plus the channel.
// Otherwise the socket or the trigger log in `record_directory`. Only the constructor blocks.
class HardwareLink {
 public:
  enum class Channel : uint8_t { kRegisters, kTriggers };

  HardwareLink(const nlohmann::json& parameters, Channel channel) : HardwareLink() {
    const std::string directory = parameters.at("record_directory");
    if (parameters.contains("hardware_host")) {
      connect_to_host(parameters.at("hardware_host"),
                      parameters.at("hardware_port").get<int>() + static_cast<int>(channel));
    } else if (channel == Channel::kRegisters) {
      connect_in_directory(directory);
    } else {
      const std::string path = directory + "/hardware.triggers";
      descriptor_ = open(path.c_str(), O_RDONLY | O_CLOEXEC);
      if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), path);
    }
    fcntl(descriptor_, F_SETFL, O_NONBLOCK);
  }
  HardwareLink(const HardwareLink&) = delete;
  HardwareLink& operator=(const HardwareLink&) = delete;
  ~HardwareLink() { close(descriptor_); }

  // Returns all bytes that have arrived. The caller erases those that it has used.
  std::string& receive_bytes() {
    for (ssize_t size = 0; (size = read(descriptor_, chunk_.data(), chunk_.size())) > 0;)
      input_.append(chunk_.data(), static_cast<size_t>(size));
    return input_;
  }

  void send_bytes(const void* data, size_t size) const {
    send(descriptor_, data, size, MSG_NOSIGNAL);
  }

 private:
  HardwareLink() = default;  // Delegating to it makes a failed constructor call the destructor.

  void connect_to_host(const std::string& host, int port) {
    const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    addrinfo* address = nullptr;
    if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &address) != 0)
      throw std::runtime_error("cannot resolve hardware_host=" + host);
    const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(address, freeaddrinfo);
    descriptor_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connect(descriptor_, address->ai_addr, address->ai_addrlen) != 0)
      throw std::system_error(errno, std::generic_category(), "hardware_host=" + host);
    const int is_enabled = 1;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  }

  // A socket's path is limited to 107 bytes, so the directory is named by its descriptor.
  void connect_in_directory(const std::string& path) {
    const int directory = open(path.c_str(), O_PATH | O_CLOEXEC);
    sockaddr_un address{.sun_family = AF_UNIX};
    std::snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d/hardware.socket",
                  directory);
    descriptor_ = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const int result = connect(descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address);
    const int error = errno;
    close(directory);
    if (result != 0)
      throw std::system_error(error, std::generic_category(), path + "/hardware.socket");
  }

  int descriptor_ = -1;
  std::array<char, 65536> chunk_{};
  std::string input_;
};

}  // namespace history

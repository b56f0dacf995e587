#include "etcd/etcd_version.h"

#include <fmt/core.h>

#include <array>
#include <sstream>

#include "base/types.h"

namespace talvik {

void check_etcd_version(std::string_view program, std::string_view output) {
  constexpr std::string_view kPrefix = "etcd Version: ";
  constexpr std::array kFirstVersion = {3, 4, 21};
  constexpr std::array kEndVersion = {3, 5, 0};
  const size_t offset = output.find(kPrefix);
  std::istringstream text{
      std::string(offset == std::string_view::npos ? "" : output.substr(offset + kPrefix.size()))};
  std::array<int, 3> version{};
  char separator = 0;
  if (!(text >> version[0] >> separator >> version[1] >> separator >> version[2])) {
    throw InputError(fmt::format("`{} --version` names no etcd version: {:.300}", program,
                                 output.substr(0, output.find('\n'))));
  }
  if (version >= kFirstVersion && version < kEndVersion) return;
  throw InputError(
      fmt::format("{} is etcd {}.{}.{}, but Talvik needs etcd 3.4, from 3.4.21 on; install that or "
                  "set etcd.program",
                  program, version[0], version[1], version[2]));
}

}  // namespace talvik

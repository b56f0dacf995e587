#include "etcd/supervisor/etcd_version.h"

#include <fmt/core.h>

#include <sstream>

#include "base/types.h"

namespace talvik {

EtcdVersion parse_etcd_version(std::string_view program, std::string_view output) {
  constexpr std::string_view kPrefix = "etcd Version: ";
  const size_t offset = output.find(kPrefix);
  std::istringstream text{
      std::string(offset == std::string_view::npos ? "" : output.substr(offset + kPrefix.size()))};
  EtcdVersion version{};
  char separator = 0;
  if (!(text >> version[0] >> separator >> version[1] >> separator >> version[2])) {
    throw InputError(fmt::format("`{} --version` names no etcd version: {:.300}", program,
                                 output.substr(0, output.find('\n'))));
  }
  for (const EtcdVersion first : {EtcdVersion{3, 4, 21}, EtcdVersion{3, 5, 6}}) {
    if (version >= first && version < EtcdVersion{first[0], first[1] + 1, 0}) return version;
  }
  throw InputError(
      fmt::format("{} is etcd {}.{}.{}, but Talvik needs etcd 3.4 from 3.4.21 on, or 3.5 from "
                  "3.5.6 on; install that or set etcd.program",
                  program, version[0], version[1], version[2]));
}

}  // namespace talvik

#pragma once

#include <array>
#include <string_view>

namespace talvik {

using EtcdVersion = std::array<int, 3>;

/// `output` is what `program` printed for --version. Throws InputError unless it names 3.4 from
/// 3.4.21 on, or 3.5 from 3.5.6 on. Earlier ones can acknowledge a write before its sync, or apply
/// one twice. The supervisor reads etcd's files, so it refuses a series that is not tested.
EtcdVersion parse_etcd_version(std::string_view program, std::string_view output);

}  // namespace talvik

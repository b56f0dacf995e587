#pragma once

#include <string_view>

namespace talvik {

/// `output` is what `program` printed for --version. Throws InputError unless it names a version
/// from 3.4.21 to the last of 3.4. Earlier ones can acknowledge a write before its sync. The
/// supervisor passes flags of 3.4, and reads its files.
void check_etcd_version(std::string_view program, std::string_view output);

}  // namespace talvik

// The file that stands for etcd's files in a member directory after `talvik restore-log`.
#pragma once

#include "etcd/supervisor/etcd_files.h"

namespace talvik {

Bytes encode_restored_keys(const KeyValueMap& keys);

/// Throws std::runtime_error if `file` is damaged.
MemberContents parse_restored_keys(ByteView file);

}  // namespace talvik

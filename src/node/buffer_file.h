#pragma once

#include "base/system.h"

namespace talvik {

/// Makes kInheritedDescriptor the memfd that holds this process's fragment buffers. Call it before
/// the process opens any descriptor.
///
/// The file lives while any process has it open. A launcher passes it to each start as systemd
/// passes a stored descriptor. Otherwise this process creates it, and gives it to systemd's store.
void provide_buffer_file();

/// Returns a new descriptor of that file. It has `size` bytes, and is zero-filled unless the
/// previous process has left it with that size.
FileDescriptor open_buffer_file(size_t size);

}  // namespace talvik

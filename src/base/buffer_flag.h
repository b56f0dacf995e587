// The last byte of a readout's buffer file is 1 while a run needs that buffer. Unlike the run lock,
// it outlives the readout's process. A launcher of the previous release reads it too.
#pragma once

namespace talvik {

/// Returns false if `descriptor` is negative, or its file is empty.
bool read_buffer_flag(int descriptor);
/// The file must not be empty. Throws std::system_error on failure.
void write_buffer_flag(int descriptor, bool is_needed);

}  // namespace talvik

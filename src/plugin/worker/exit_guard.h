// `exit` destroys the static objects that other threads of the selection still use. Their crashes
// would count against their events, so a worker with concurrent events ends without them.
#pragma once

namespace talvik {

/// From now on, a call of `exit` by the selection ends this process at once, but not its children.
void guard_exit();
/// Likewise for a call within the C library, as by `err`, on this thread. It must never end.
void guard_thread_exit();

}  // namespace talvik

#include "plugin/selection/worker_protocol.h"

#include <sys/socket.h>
#include <unistd.h>

#include "base/system.h"

namespace talvik {

bool send_worker_message(int socket, const WorkerMessage& message) {
  return TEMP_FAILURE_RETRY(send(socket, &message, sizeof message, MSG_NOSIGNAL)) > 0;
}

Bytes read_memory_file(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  check_system_call(size >= 0, "lseek in a memfd");
  Bytes contents(size);
  check_system_call(pread(descriptor, contents.data(), size, 0) == size, "read of a memfd");
  return contents;
}

void replace_memory_file(int descriptor, ByteView contents) {
  check_system_call(
      ftruncate(descriptor, 0) == 0 &&
          pwrite(descriptor, contents.data(), contents.size(), 0) == std::ssize(contents),
      "write to a memfd");
}

}  // namespace talvik

#include "offline/transfer/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <system_error>
#include <utility>

namespace talvik {
namespace {

std::atomic<int64_t> open_descriptor_count = 0;

}  // namespace

void OutputFile::append_bytes(ByteView bytes) {
  open_descriptor();
  for (ByteView rest = bytes; !rest.empty();) {
    const ssize_t count = write(descriptor_, rest.data(), rest.size());
    check_call(count > 0 || errno == EINTR, "write ");
    rest = rest.subspan(std::max<ssize_t>(count, 0));
  }
  size_ += bytes.size();
  write_back_.advance_to(descriptor_, size_);
  if (open_descriptor_count > sysconf(_SC_OPEN_MAX) / 4) check_call(close_descriptor(), "close ");
}

void OutputFile::finish_file() {
  open_descriptor();
  check_call(fsync(descriptor_) == 0, "fsync ");
  check_call(close_descriptor(), "close ");
}

void OutputFile::open_descriptor() {
  if (descriptor_ >= 0) return;
  const int flags = O_WRONLY | O_CLOEXEC | (is_created_ ? O_APPEND : O_CREAT | O_EXCL);
  descriptor_ = open(path_.c_str(), flags, 0666);
  check_call(descriptor_ >= 0, is_created_ ? "open " : "create ");
  is_created_ = true;
  ++open_descriptor_count;
}

bool OutputFile::close_descriptor() {
  if (descriptor_ < 0) return true;
  write_back_.wait_for_thread();
  --open_descriptor_count;
  return close(std::exchange(descriptor_, -1)) == 0;
}

void OutputFile::check_call(bool succeeded, const char* name) const {
  if (succeeded) return;
  const int error = errno;
  throw std::system_error(error, std::generic_category(), name + path_.string());
}

void write_new_file(const std::filesystem::path& path, ByteView contents) {
  OutputFile file(path);
  file.append_bytes(contents);
  file.finish_file();
}

}  // namespace talvik

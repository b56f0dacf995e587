#pragma once

#include <charconv>
#include <fstream>
#include <string>
#include <system_error>
#include <vector>

namespace udp_detector {

/// The emulator's CSV file. It formats the rows itself, because a stream is too slow for some MHz.
class TriggerLog {
 public:
  explicit TriggerLog(const std::string& path) : file_(path) {
    if (!file_) throw std::system_error(errno, std::generic_category(), path);
    file_ << "kind,run,time_ns,value,type\n";
  }

  void add_row(std::string_view kind, uint32_t run, int64_t time_ns, uint64_t value, int type) {
    if (size_ + kind.size() + 4 * kMaxFieldSize + 1 > buffer_.size()) flush_rows();
    size_ += kind.copy(&buffer_[size_], kind.size());
    add_field(run);
    add_field(time_ns);
    add_field(value);
    add_field(type);
    buffer_[size_++] = '\n';
  }

  void flush_rows() {
    file_.write(buffer_.data(), static_cast<std::streamsize>(size_)).flush();
    size_ = 0;
  }

 private:
  static constexpr size_t kMaxFieldSize = 21;  // With its comma.

  void add_field(auto value) {
    char* field = &buffer_[size_];
    *field = ',';
    size_ += std::to_chars(field + 1, field + kMaxFieldSize, value).ptr - field;
  }

  std::ofstream file_;
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
  size_t size_ = 0;
};

}  // namespace udp_detector

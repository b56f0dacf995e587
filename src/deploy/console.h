#pragma once

#include <string>

#include "base/types.h"

namespace talvik {

/// Writes messages and the progress line to standard error. On a terminal the progress line is
/// replaced in place.
class Console {
 public:
  Console();
  ~Console();

  void print_message(const std::string& text);
  void print_progress(const std::string& text);
  Duration get_progress_interval() const { return is_terminal_ ? 500ms : 2000ms; }

 private:
  void clear_progress();

  bool is_terminal_;
  bool progress_visible_ = false;
};

}  // namespace talvik

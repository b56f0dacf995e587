#include "deploy/console.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

namespace talvik {

Console::Console() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

Console::~Console() { clear_progress(); }

void Console::print_message(const std::string& text) {
  clear_progress();
  std::fputs((text + "\n").c_str(), stderr);
}

void Console::print_progress(const std::string& text) {
  if (!is_terminal_) return print_message(text);
  winsize size{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  const size_t width = size.ws_col > 0 ? size.ws_col - 1 : text.size();
  std::fputs(("\r" + text.substr(0, width) + "\033[K").c_str(), stderr);
  progress_visible_ = true;
}

void Console::clear_progress() {
  if (std::exchange(progress_visible_, false)) std::fputs("\r\033[K", stderr);
}

}  // namespace talvik

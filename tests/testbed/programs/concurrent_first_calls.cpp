// Two threads make the process's first call of syscall() while dlsym blocks. The argument is the
// path of a FIFO to create.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || mkfifo(arguments[1], 0600) != 0) return 2;
  std::atomic<bool> is_loader_blocked = false;
  const auto call_syscall = [&] {
    while (!is_loader_blocked) std::this_thread::yield();
    syscall(SYS_getpid);
  };
  std::thread first_caller(call_syscall);
  std::thread second_caller(call_syscall);
  // dlopen holds the dynamic loader's lock until the FIFO is closed.
  std::thread loader([&] { dlopen(arguments[1], RTLD_NOW); });
  const int fifo = open(arguments[1], O_WRONLY);
  is_loader_blocked = true;
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  close(fifo);
  loader.join();
  first_caller.join();
  second_caller.join();
  std::fputs("returned", stdout);
}

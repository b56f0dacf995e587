#include "testbed/faults/process_faults.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

namespace talvik {
namespace {

FileDescriptor open_preload_library() {
  const std::filesystem::path prefix =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  const std::string path = prefix / "lib/talvik/libtalvik_preload.so";
  FileDescriptor library(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  check_system_call(static_cast<bool>(library), "open " + path);
  return library;
}

/// Unlike the file's own path, the result has no space or colon, at which LD_PRELOAD splits.
std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

}  // namespace

ProcessFaults::ProcessFaults(const NodeConfig& node)
    : library_(open_preload_library()), state_file_(memfd_create("fault-state", MFD_CLOEXEC)) {
  check_system_call(state_file_ && ftruncate(state_file_.get(), sizeof *state_) == 0,
                    "create the fault state");
  void* memory =
      mmap(nullptr, sizeof *state_, PROT_READ | PROT_WRITE, MAP_SHARED, state_file_.get(), 0);
  check_system_call(memory != MAP_FAILED, "map the fault state");
  state_ = new (memory) ProcessFaultState;
  const std::string directory =
      std::filesystem::weakly_canonical(std::filesystem::absolute(node.data_directory)) / "";
  directory.copy(state_->data_directory.data(), state_->data_directory.size() - 1);
  const char* inherited = std::getenv("LD_PRELOAD");
  variables_ = {fmt::format("LD_PRELOAD={}:{}", inherited != nullptr ? inherited : "",
                            get_descriptor_path(library_)),
                fmt::format("{}={}", kFaultStateVariable, get_descriptor_path(state_file_))};
}

ProcessFaults::~ProcessFaults() { munmap(state_, sizeof *state_); }

}  // namespace talvik

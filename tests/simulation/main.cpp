// talvik_simulate: runs a range of seeds, each in its own process so that a crash names its seed.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>

#include "base/system.h"
#include "simulation/random_scenario.h"

namespace talvik::simulation {
namespace {

struct Options {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  uint64_t max_failure_count = UINT64_MAX;
  rlim_t cpu_limit_seconds = 120;
  bool is_tracing = false;
};

constexpr std::array<std::pair<std::string_view, uint64_t SeedStatistics::*>, 10> kStatistics = {{
    {"steps", &SeedStatistics::step_count},
    {"simulated_ms", &SeedStatistics::simulated_ms},
    {"faults", &SeedStatistics::fault_count},
    {"runs", &SeedStatistics::run_count},
    {"events", &SeedStatistics::event_count},
    {"incomplete", &SeedStatistics::incomplete_count},
    {"epochs", &SeedStatistics::epoch_count},
    {"relocations", &SeedStatistics::relocation_count},
    {"recoveries", &SeedStatistics::recovery_count},
    {"guests", &SeedStatistics::guest_count},
}};

/// Returns the exit status of the seed's process. `totals` is shared with the other processes.
int report_seed(uint64_t seed, const Options& options, SeedStatistics& totals) {
  const rlimit limit{options.cpu_limit_seconds, options.cpu_limit_seconds};
  check_system_call(setrlimit(RLIMIT_CPU, &limit) == 0, "setrlimit");
  const SeedResult result = run_seed(seed, options.is_tracing);
  for (const auto& [name, member] : kStatistics) {
    std::atomic_ref(totals.*member) += result.statistics.*member;
  }
  if (result.failure.empty()) return 0;
  fmt::print("seed={} {}\n", seed, result.failure);
  return 2;
}

/// Waits for one of `seeds`, by process id, and removes it. Returns true if it passed.
bool wait_for_seed(std::map<pid_t, uint64_t>& seeds) {
  int status = 0;
  const pid_t process = wait(&status);
  check_system_call(process > 0, "wait");
  const uint64_t seed = seeds.extract(process).mapped();
  if (status != 0 && (!WIFEXITED(status) || WEXITSTATUS(status) != 2)) {
    fmt::print("seed={} crash: wait_status={}\n", seed, status);
  }
  return status == 0;
}

int run_seeds(const Options& options) {
  void* memory = mmap(nullptr, sizeof(SeedStatistics), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory != MAP_FAILED, "mmap");
  SeedStatistics& totals = *new (memory) SeedStatistics;
  std::map<pid_t, uint64_t> seeds;
  uint64_t failure_count = 0;
  uint64_t index = 0;
  const auto is_finished = [&] {
    return index == options.seed_count || failure_count >= options.max_failure_count;
  };
  while (!is_finished() || !seeds.empty()) {
    if (is_finished() || seeds.size() == options.job_count) {
      failure_count += wait_for_seed(seeds) ? 0 : 1;
      continue;
    }
    const pid_t process = fork();
    if (process < 0 && errno == EAGAIN) {
      sleep(1);  // Other programs hold all processes of this user.
      continue;
    }
    const uint64_t seed = options.first_seed + index++;
    check_system_call(process >= 0, "fork");
    if (process == 0) _exit(report_seed(seed, options, totals));
    seeds[process] = seed;
  }
  fmt::print("seeds={} failed={}", index, failure_count);
  for (const auto& [name, member] : kStatistics) fmt::print(" {}={}", name, totals.*member);
  fmt::print("\n");
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace talvik::simulation

int main(int argc, char** argv) {
  talvik::simulation::Options options;
  CLI::App app("Runs the cluster under simulated faults, and prints each seed that fails.");
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "Seeds to run at a time")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Start no seed after this many fail");
  app.add_option("--cpu-limit", options.cpu_limit_seconds, "Kill a seed after this many seconds");
  app.add_flag("--trace", options.is_tracing, "Print every fault, message, disk call and commit");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return talvik::simulation::run_seeds(options);
}

// Reads the trigger times of run 1 from stdin, and writes the extra time that the built-in
// selection spent on each event, without the part that depends on its size. Both are int64
// nanoseconds.
#include <cstdio>

#include "config/load.h"
#include "plugin/selection/menu_setup.h"
#include "selection_sampler.h"

using namespace talvik;

int main(int argc, char** argv) {
  if (argc != 2) {
    std::fputs("usage: selection_times CLUSTER_FILE\n", stderr);
    return 2;
  }
  const std::string parameters = make_menu_request(load_config(argv[1])).code.parameters;
  const SelectionSampler sampler(nlohmann::json::parse(parameters).get<SelectionParameters>());
  talvik_event event{.run = 1};
  while (std::fread(&event.trigger_time_ns, sizeof event.trigger_time_ns, 1, stdin) == 1) {
    const int64_t time_ns = sampler.draw_behaviour(event, 0).extra_time.count();
    if (std::fwrite(&time_ns, sizeof time_ns, 1, stdout) != 1) return 1;
  }
  return 0;
}

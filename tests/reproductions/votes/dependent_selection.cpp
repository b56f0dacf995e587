// A selection that leaves the decision to libalgorithm.so. With -DALGORITHM, this file is that
// library. Otherwise `create` takes CREATE_TIME_MS, and each event takes EVENT_TIME_MS.
#include <cstdint>

extern "C" bool is_interesting(uint64_t event);

#ifdef ALGORITHM
bool is_interesting(uint64_t event) { return event % 10 == 0; }
#else
#include <unistd.h>

#include <talvik/selection.hpp>

#ifndef CREATE_TIME_MS
#define CREATE_TIME_MS 0
#endif
#ifndef EVENT_TIME_MS
#define EVENT_TIME_MS 0
#endif

struct DependentSelection {
  explicit DependentSelection(const talvik_selection_context&) { usleep(CREATE_TIME_MS * 1000); }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) {
    usleep(EVENT_TIME_MS * 1000);
    if (is_interesting(event.event)) output.fire_path(0);
  }
};

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static const char* const path_names[] = {"jet"};
  static const auto plugin =
      talvik::make_selection_plugin_v2<DependentSelection>("dependent", "1.0", path_names);
  return &plugin;
}
#endif

/* Keeps one event in 20. Files in the directory $TALVIK_TEST_SWITCHES change that: "hang", "print",
 * "flood", "silence", "fail", and "fail-N" for only the filter with process group N. */
#include <stdio.h>
#include <stdlib.h>
#include <talvik/plugin.h>
#include <unistd.h>

static int is_switched_on(const char* name) {
  char path[4096];
  const char* directory = getenv("TALVIK_TEST_SWITCHES");
  if (directory == NULL) return 0;
  (void)snprintf(path, sizeof path, "%s/%s", directory, name);
  return access(path, F_OK) == 0;
}

static void* create_instance(const talvik_plugin_context* context, char* error, size_t capacity) {
  static char own_switch[32];
  (void)context, (void)error, (void)capacity;
  (void)snprintf(own_switch, sizeof own_switch, "fail-%d", getpgrp());
  return own_switch;
}

static void destroy_instance(void* instance) { (void)instance; }

static int select_event(void* instance, const talvik_event* event, uint64_t* paths) {
  while (is_switched_on("hang")) usleep(10000);
  if (is_switched_on("fail") || is_switched_on(instance)) return 1;
  if (is_switched_on("print")) (void)printf("%100000s\n", "output");
  usleep(200);
  *paths = is_switched_on("flood") || (event->event % 20 == 0 && !is_switched_on("silence"));
  return 0;
}

const talvik_selection_plugin* talvik_get_selection_plugin(void) {
  static const char* const names[] = {"twentieth"};
  static const talvik_selection_plugin plugin = {
      1, "switched", "1", 1, names, create_instance, destroy_instance, select_event};
  return &plugin;
}

// A preloaded library that plants a defect: the fence on Ceph blocklists, but awaits no OSD map.
#include <dlfcn.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>

typedef int (*MonitorCommand)(void*, const char**, size_t, const char*, size_t, char**, size_t*,
                              char**, size_t*);

int rados_wait_for_latest_osdmap(void* cluster) {
  (void)cluster;
  return 0;
}

// The function of librados has a barrier of its own.
int rados_blocklist_add(void* cluster, char* address, uint32_t duration_s) {
  char command[512];
  snprintf(command, sizeof(command),
           "{\"prefix\": \"osd blocklist\", \"blocklistop\": \"add\", \"addr\": \"%s\", "
           "\"expire\": %u.0}",
           address, duration_s);
  const char* text = command;
  const MonitorCommand run_command =
      (MonitorCommand)dlsym(dlopen("librados.so.2", RTLD_NOW), "rados_mon_command");
  return run_command(cluster, &text, 1, "", 0, NULL, NULL, NULL, NULL);
}

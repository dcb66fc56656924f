# case: NODE-12 @race
"""An embedded node without real-time privilege must stay a member while its sessions use the CPU.

The host drops that privilege and runs on one CPU. Its 1,250 threads each repeat 3 ms of work and a
pause of 1 ms, for 10 s. With --control, it has 4 such threads.
"""

import sys

from harness import Cluster, run_reproduction

HOST_SOURCE = r"""
#define _GNU_SOURCE
#include <interlock/interlock.h>
#include <linux/capability.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_barrier_t start_barrier;
static double end_time_s;

static double read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void* run_session(void* argument) {
  pthread_barrier_wait(&start_barrier);
  while (read_clock(CLOCK_MONOTONIC) < end_time_s) {
    const double cpu_limit_s = read_clock(CLOCK_THREAD_CPUTIME_ID) + 0.003;
    while (read_clock(CLOCK_THREAD_CPUTIME_ID) < cpu_limit_s) {}
    usleep(1000);
  }
  return argument;
}

int main(int argument_count, char** arguments) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct no_capabilities[2] = {0};
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(sched_getcpu(), &cpus);
  interlock_node* node;
  interlock_lock* lock;
  setlinebuf(stdout);
  if (sched_setaffinity(0, sizeof cpus, &cpus) || setrlimit(RLIMIT_RTPRIO, &(struct rlimit){0}) ||
      syscall(SYS_capset, &header, no_capabilities) ||
      interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock))
    return 2;
  static pthread_t threads[THREAD_COUNT];
  pthread_barrier_init(&start_barrier, NULL, THREAD_COUNT + 1);
  for (int index = 0; index < THREAD_COUNT; ++index)
    if (pthread_create(&threads[index], NULL, run_session, NULL))
      return 2;
  end_time_s = read_clock(CLOCK_MONOTONIC) + 10;
  pthread_barrier_wait(&start_barrier);
  for (int index = 0; index < THREAD_COUNT; ++index)
    pthread_join(threads[index], NULL);
  puts("finished");
  getchar();
}
"""
THREAD_COUNT = 4 if "--control" in sys.argv else 1250


def run_sessions():
    with Cluster(3, embedded_ids=[2]) as cluster:
        host = cluster.start_embedded_node(2, f"#define THREAD_COUNT {THREAD_COUNT}{HOST_SOURCE}")
        assert host.stdout.readline() == "finished\n", cluster.read_log("node-2")
        reply = cluster.connect(0).execute("LOCK", "seat", "EX", "NOWAIT")
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        return (eviction_count != 0 or isinstance(reply, int),
                f"expected: 0 evictions and CONFLICT; actual: {eviction_count} and {reply}")


run_reproduction(run_sessions)

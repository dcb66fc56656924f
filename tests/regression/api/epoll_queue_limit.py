# case: API-35
"""An attached process must be able to add the descriptors of 600 completion queues to one epoll
instance, and each must report the death of the node.

--control uses 400 queues.
"""

import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/resource.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  const int epoll = epoll_create1(0);
  if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096}) ||
      interlock_node_attach(arguments[1], &node))
    return 2;
  for (int count = 1; count <= atoi(arguments[2]); ++count) {
    interlock_queue* queue;
    int descriptor;
    if (interlock_node_create_queue(node, &queue) ||
        interlock_queue_get_file_descriptor(queue, &descriptor))
      return 2;
    if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {queue}})) {
      printf("epoll_ctl of queue %d: %m\n", count);
      return 0;
    }
  }
  kill(atoi(arguments[3]), SIGKILL);
  int fenced_count = 0;
  for (struct epoll_event ready; epoll_wait(epoll, &ready, 1, 2000) == 1;) {
    interlock_event event;
    size_t event_count;
    if (interlock_queue_poll(ready.data.ptr, &event, sizeof event, 1, 0, &event_count))
      return 2;
    fenced_count += event_count == 1 && event.type == INTERLOCK_EVENT_FENCED;
  }
  printf(fenced_count == atoi(arguments[2]) ? "ok" : "%d fenced events", fenced_count);
}
"""


def register_queues():
    with Cluster(1) as cluster:
        command = [
            compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c"),
            cluster.directory / "node-0.sock",
            "400" if "--control" in sys.argv else "600",
            str(cluster.nodes[0].pid),
        ]
        outcome = subprocess.check_output(command, text=True).strip()
        return outcome != "ok", f"expected: ok; actual: {outcome}"


run_reproduction(register_queues)

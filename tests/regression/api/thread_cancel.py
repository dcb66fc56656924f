# case: API-29 @race
"""pthread_cancel() of a thread that waits for a lock must not abort its process.

The thread of an attached process waits for 3 s in a blocking acquire, with the default, deferred
cancellation.
--control does not cancel it.
"""

import sys

from harness import Cluster, compile_program, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static void* acquire_lock(void* node) {
  interlock_request_options options = {
      .size = sizeof options, .has_timeout = true, .timeout_ns = 3000000000};
  interlock_lock* lock;
  interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, &options, NULL, NULL, &lock);
  return NULL;
}

int main(int argument_count, char** arguments) {
  interlock_node* node;
  pthread_t thread;
  if (interlock_node_attach(arguments[1], &node))
    return 2;
  pthread_create(&thread, NULL, acquire_lock, node);
  sleep(1);
  if (argument_count == 2)
    pthread_cancel(thread);
  pthread_join(thread, NULL);
  _Exit(0);
}
"""


def cancel_waiting_thread():
    with Cluster(1) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("seat", "EX")
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c")
        client = cluster.start_process(
            "client", program, cluster.directory / "node-0.sock", *sys.argv[1:]
        )
        assert client.wait(30) != 2
        return (
            client.returncode != 0,
            (
                "expected: exit status 0; actual:"
                f" {client.returncode} {cluster.read_log('client').strip()}"
            ),
        )


run_reproduction(cancel_waiting_thread)

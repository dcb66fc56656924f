# case: API-26 @race
"""attach and leave must time out on a hung node, also in a process that handles a periodic signal.

The client has a 1 s interval timer with an empty SA_RESTART handler. Its node is paused with
SIGSTOP.
--control starts no timer.
"""

import select
import subprocess
import sys
import time

from harness import Cluster, compile_program, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>

static void handle_signal(int signal_number) {}

int main(int argument_count, char** arguments) {
  const int is_leave = strcmp(arguments[2], "leave") == 0;
  interlock_node* node;
  setlinebuf(stdout);
  if (is_leave && interlock_node_attach(arguments[1], &node))
    return 2;
  puts("ready");
  getchar();
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART},
            NULL);
  const struct timeval interval = {.tv_sec = atoi(arguments[3])};
  setitimer(ITIMER_REAL, &(struct itimerval){interval, interval}, NULL);
  puts(interlock_get_status_name(is_leave ? interlock_node_leave(node)
                                          : interlock_node_attach(arguments[1], &node)));
  _Exit(0);
}
"""
OBSERVATION_TIME_S = 30


def call_paused_node():
    with Cluster(1) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c")
        clients = {}
        for call in ("attach", "leave"):
            clients[call] = cluster.start_process(
                call,
                program,
                cluster.directory / "node-0.sock",
                call,
                0 if "--control" in sys.argv else 1,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                bufsize=1,
            )
            assert clients[call].stdout.readline() == "ready\n"
        cluster.pause_node(0)
        deadline = time.monotonic() + OBSERVATION_TIME_S
        for client in clients.values():
            print(file=client.stdin, flush=True)
        outcomes = {}
        for call, client in clients.items():
            has_returned = select.select(
                [client.stdout], [], [], max(0, deadline - time.monotonic())
            )[0]
            outcomes[call] = client.stdout.readline().strip() if has_returned else "blocked"
        return (
            "blocked" in outcomes.values(),
            (
                "expected: both calls return within 8 s; actual after at most"
                f" {OBSERVATION_TIME_S} s: {outcomes}"
            ),
        )


run_reproduction(call_paused_node)

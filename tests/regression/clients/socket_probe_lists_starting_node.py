# case: SOCK-12
"""With a fence agent, a start that overlaps the end of the previous run exits with a false error.

The new `interlock node` starts, and the previous run is killed 0.3 s later, as by a restart script
that escalates from SIGTERM to SIGKILL. A start waits 1 s for its predecessor's port. But its probe
of the socket has made the previous run list it in node-2.processes as a client.
Expected: the new run joins, as with 0.5.0.

--control: the previous run is killed before the start.
"""

import sys
import time

from agent_fixture import start_agent_cluster, start_holder
from harness import run_reproduction, wait_until


def overlap_runs():
    with start_agent_cluster() as (cluster, _):
        holder, previous_run = start_holder(cluster, 2), cluster.nodes[2]
        previous_run.terminate()
        if "--control" in sys.argv:
            previous_run.kill()
        new_run = cluster.spawn_node(2)
        time.sleep(0.3)
        for process in (previous_run, holder):
            process.kill()
        holder.wait()
        pid_file = cluster.directory / "node-2.pid"

        def has_joined():
            return pid_file.exists() and pid_file.read_text().strip() == str(new_run.pid)

        wait_until(lambda: has_joined() or new_run.poll() is not None, 30)
        return not has_joined(), (f"expected: a join; actual: exit_status={new_run.poll()}, "
                                  f"{cluster.read_log('node-2').splitlines()[-1]}")


run_reproduction(overlap_runs)

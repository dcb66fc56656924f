# case: OPS-18 @race
# case: OPS-41 --beside-member @race
"""O25: a fence agent on a suspended host fences a node that has started alone meanwhile.

Node 1 is killed. The host of node 0 is suspended while its agent runs: every one of its processes
gets SIGSTOP. Node 1 starts, and the agent resumes before its supervisors.
--beside-member: node 2 keeps running, so node 1 joins it.
--control: those processes are killed instead.
"""

import os
import signal
import sys
from pathlib import Path

from harness import run_reproduction, wait_for_socket, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster

NODE_COUNT = 3 if "--beside-member" in sys.argv else 2
AGENT_SOURCE = """#!/bin/sh
cd "$(dirname "$0")"
eval "$(cat)"
if [ "$action" = on ]; then rm -f "fenced-$plug"; exit; fi
if [ "$plug" = 1 ] && [ ! -e agent.pid ]; then
  echo $$ > agent.new && mv agent.new agent.pid && kill -STOP $$
fi
touch "fenced-$plug"
"""


def read_parent_id(process_id):
    return int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[1])


def start_beside_suspended_agent():
    with FenceAgentCluster(NODE_COUNT, AGENT_SOURCE, fence_timeout_ms=3000) as cluster:
        cluster.stop_node(1)
        assert wait_until((cluster.directory / "agent.pid").exists, 20)
        process_ids = [int((cluster.directory / "agent.pid").read_text())]
        while process_ids[-1] != cluster.nodes[0].pid:
            process_ids.append(read_parent_id(process_ids[-1]))
        for process_id in reversed(process_ids):
            os.kill(process_id, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        try:
            (cluster.directory / "node-1.sock").unlink()
            cluster.start_node(1)
            if IS_CONTROL:
                cluster.confirm_image()
            if not wait_for_socket(cluster.directory / "node-1.sock", 30):
                return False, "node 1 waits"
            assert not cluster.is_fenced(1)
            if not IS_CONTROL:
                os.kill(process_ids[0], signal.SIGCONT)
            is_fenced = wait_until(lambda: cluster.is_fenced(1), 3)
            return is_fenced, f"the storage of the member: expected no fence; actual: {is_fenced=}"
        finally:
            for process_id in [] if IS_CONTROL else process_ids[1:-1]:
                os.kill(process_id, signal.SIGKILL)


run_reproduction(start_beside_suspended_agent)

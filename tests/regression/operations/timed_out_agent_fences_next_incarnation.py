# case: OPS-12
# case: OPS-12 --setsid @race
# case: OPS-12 --other-user @race
# case: OPS-12 --other-user --hidepid @race
# case: OPS-12 --other-user --hidepid --slow-exit @race
# case: OPS-12 --respawn @race
"""O24, O25: a child of an agent that was killed at fence_timeout_ms fences the rejoined node.

The agent is a shell script that runs its storage command under timeout(1), which moves that command
to a process group of its own. The first `off` takes 6 s, with fence_timeout_ms = 1000. The second
succeeds at once, and the node rejoins. The first command then fences the healthy member.
--setsid: the command runs in a session of its own instead.
--other-user: it runs as another user, whose processes the nodes cannot kill.
--other-user --hidepid: /proc also hides those processes.
--other-user --hidepid --slow-exit: its parent, which is killed, needs long to free its memory.
--respawn: before it runs, it repeatedly forks into a new session, and its parent exits.
--control: the agent runs the same command without timeout(1).
"""

import os
import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, is_healthy

AGENT_SOURCE = """#!/bin/sh
cd "$(dirname "$0")"
eval "$(cat)"
echo "$action $plug" >> agent.log
if [ "$action" = on ]; then rm -f "fenced-$plug"; exit; fi
if mkdir first-attempt; then delay_s=6; else delay_s=0; fi
PREFIX sh -c "sleep $delay_s; touch fenced-$plug"
"""
RESPAWN_PREFIX = """sh -c '"$@" | cat' sh /usr/bin/python3 -c "
import os, time
deadline = time.monotonic() + $delay_s
while time.monotonic() < deadline:
    if os.fork():
        os._exit(0)
    os.setsid()
    time.sleep(0.01)
open('fenced-$plug', 'w')" """
OTHER_USER_PREFIX = "setpriv --reuid 65534 --inh-caps +dac_override --ambient-caps +dac_override"
# 8 GiB of mappings of one 16 MiB file.
SLOW_EXIT_PREFIX = """/usr/bin/python3 -c "
import mmap, os, sys
descriptor = os.memfd_create('pages')
os.write(descriptor, bytes(16 << 20))
mappings = [mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
            for _ in range(512 if $delay_s else 0)]
os.waitpid(os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ), 0)" """


def get_command_prefix():
    if "--respawn" in sys.argv:
        return RESPAWN_PREFIX
    if "--other-user" in sys.argv:
        return (SLOW_EXIT_PREFIX if "--slow-exit" in sys.argv else "") + OTHER_USER_PREFIX
    return "setsid --fork --wait" if "--setsid" in sys.argv else "timeout 30"


def evict_with_slow_agent():
    source = AGENT_SOURCE.replace("PREFIX", "" if IS_CONTROL else get_command_prefix())
    with FenceAgentCluster(3, source, fence_timeout_ms=1000) as cluster:
        cluster.stop_node(2)
        assert wait_until(lambda: cluster.is_fenced(2), 20)
        cluster.start_node(2)
        assert wait_until(lambda: cluster.read_log("agent").count("on 2") >= 2, 20)
        cluster.wait_until_healthy()
        assert (cluster.directory / "first-attempt").exists() and not cluster.is_fenced(2)
        time.sleep(7)
        return cluster.is_fenced(2), (
            f"storage of the rejoined node 2: expected is_fenced=False, actual "
            f"is_fenced={cluster.is_fenced(2)} with is_healthy={is_healthy(cluster)}")


if "--other-user" in sys.argv and "--without-cap-kill" not in sys.argv:
    if "--hidepid" in sys.argv:
        os.execvp("unshare", [
            "unshare", "--mount", "sh", "-c",
            'mount -t proc -o hidepid=2,gid=12345 proc /proc && exec "$@"', "sh", sys.executable,
            *(argument for argument in sys.argv if argument != "--hidepid")])
    os.execvp("setpriv", ["setpriv", "--bounding-set", "-kill,-sys_ptrace", sys.executable,
                          *sys.argv, "--without-cap-kill"])
run_reproduction(evict_with_slow_agent)

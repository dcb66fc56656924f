# case: API-1 @race
"""A blocking up-conversion returns `ok` while another node holds EX.

A process that is attached to node 0 converts its EX lock down to NL on a completion queue, and does
not poll the event yet. Node 2 then takes EX. Node 0 is paused for 0.6 s, and meanwhile the process
calls Node::convert(PW) with a timeout of 50 ms. Expected: any status but `ok`. After `ok`, the
process writes the block that the lock protects. With --control node 0 is not paused.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

NAME = "page/7"
PAUSE_S = 0.6


def start_converter(cluster):
    program = cluster.directory / "attached_converter"
    library_directory = BUILD_DIRECTORY / "lib"
    subprocess.run(
        [
            "c++",
            "-std=c++20",
            Path(__file__).with_name("attached_converter.cpp"),
            "-Iinclude",
            f"-L{library_directory}",
            f"-Wl,-rpath,{library_directory}",
            "-linterlock",
            "-o",
            program,
        ],
        check=True,
    )
    return cluster.start_process(
        "converter",
        program,
        cluster.directory / "node-0.sock",
        NAME,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )


def run_command(converter, command):
    print(command, file=converter.stdin)
    status = converter.stdout.readline().split()[0]
    assert status == "ok", f"command={command}: expected ok, got {status}"


def run_commands_in_pause(cluster, converter, commands):
    """Return [status code, is_lease_valid] for each of `commands`."""
    if "--control" not in sys.argv:
        cluster.pause_node(0)
    print(*commands, sep="\n", file=converter.stdin)
    time.sleep(PAUSE_S)
    cluster.resume_node(0)
    results = [converter.stdout.readline().split() for _ in commands]
    time.sleep(0.5)
    return results


def reproduce_wrong_grant():
    with Cluster(3) as cluster:
        converter, holder = start_converter(cluster), cluster.connect(2)
        run_command(converter, "acquire EX")
        run_command(converter, "request_conversion NL")
        lock_id = holder.acquire_lock(NAME, "EX")
        assert holder.execute("DISK.WRITE", 4096, "sold", NAME) == "OK", "DISK.WRITE failed"
        [(status, _)] = run_commands_in_pause(cluster, converter, ["convert PW"])
        if status == "ok":
            run_command(converter, "write PW")
        token = holder.execute("LOCK.TOKEN", lock_id)
        assert isinstance(token, int), f"node 2 no longer holds EX: {token}"
        return (
            status == "ok",
            (
                "expected: convert(PW) fails, and the EX holder on node 2 reads 'sold'; "
                f"actual: {status}, and it reads {holder.execute('DISK.READ', 4096, 4)!r}"
            ),
        )


run_reproduction(reproduce_wrong_grant)

# case: API-4 @race
# case: API-4 --exclusion @race
"""A down-conversion returns `ok` and never takes effect.

A process that is attached to node 0 holds EX. While node 0 is paused for 0.6 s, it makes two
acknowledged down-conversions with timeouts of 50 ms, to PR and then to NL.
Expected: if the second returns `ok` or `unacknowledged`, node 2 gets EX.
--exclusion: the conversions are to PW and to PR. In a second pause, a conversion to CW times out.
Expected: the process still holds PR, so node 2 does not get CW.
With --control node 0 is not paused.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

NAME = "@1/page/7"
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


def convert_in_pause(cluster, converter, modes):
    results = run_commands_in_pause(
        cluster, converter, [f"convert_acknowledged {mode}" for mode in modes]
    )
    return [(mode, status) for mode, (status, _) in zip(modes, results)]


def reproduce_lost_conversion():
    checks_exclusion = "--exclusion" in sys.argv
    with Cluster(3) as cluster:
        converter, requester = start_converter(cluster), cluster.connect(2)
        run_command(converter, "acquire EX")
        outcomes = [("EX", "ok")]
        for modes in (["PW", "PR"], ["CW"]) if checks_exclusion else (["PR", "NL"],):
            outcomes += convert_in_pause(cluster, converter, modes)
        held_mode = [mode for mode, status in outcomes if status in ("ok", "unacknowledged")][-1]
        requested_mode, compatible_mode = ("CW", "CW") if checks_exclusion else ("EX", "NL")
        reply = requester.execute("LOCK", NAME, requested_mode, "TIMEOUT", 12000)
        expected = "granted" if held_mode == compatible_mode else "TIMEOUT"
        actual = "granted" if isinstance(reply, int) else reply.split()[0]
        return (
            actual != expected,
            f"{requested_mode} on node 2 after {outcomes}: expected: {expected}; actual: {actual}",
        )


run_reproduction(reproduce_lost_conversion)

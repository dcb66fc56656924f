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

import sys

from converter_fixture import run_command, run_commands_in_pause, start_converter
from harness import Cluster, run_reproduction

NAME = "@1/page/7"
PAUSE_S = 0.6


def convert_in_pause(cluster, converter, modes):
    results = run_commands_in_pause(
        cluster, converter, PAUSE_S, [f"convert_acknowledged {mode}" for mode in modes]
    )
    return [(mode, status) for mode, (status, _) in zip(modes, results)]


def reproduce_lost_conversion():
    checks_exclusion = "--exclusion" in sys.argv
    with Cluster(3) as cluster:
        converter, requester = start_converter(cluster, NAME), cluster.connect(2)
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

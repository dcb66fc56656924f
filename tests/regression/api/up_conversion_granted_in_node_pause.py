# case: API-1 @race
"""A blocking up-conversion returns `ok` while another node holds EX.

A process that is attached to node 0 converts its EX lock down to NL on a completion queue, and does
not poll the event yet. Node 2 then takes EX. Node 0 is paused for 0.6 s, and meanwhile the process
calls Node::convert(PW) with a timeout of 50 ms. Expected: any status but `ok`. After `ok`, the
process writes the block that the lock protects. With --control node 0 is not paused.
"""

from converter_fixture import run_command, run_commands_in_pause, start_converter
from harness import Cluster, run_reproduction

NAME = "page/7"
PAUSE_S = 0.6


def reproduce_wrong_grant():
    with Cluster(3) as cluster:
        converter, holder = start_converter(cluster, NAME), cluster.connect(2)
        run_command(converter, "acquire EX")
        run_command(converter, "request_conversion NL")
        lock_id = holder.acquire_lock(NAME, "EX")
        assert holder.execute("DISK.WRITE", 4096, "sold", NAME) == "OK", "DISK.WRITE failed"
        [(status, _)] = run_commands_in_pause(cluster, converter, PAUSE_S, ["convert PW"])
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

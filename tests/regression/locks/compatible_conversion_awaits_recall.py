# case: LOCK-7 @exclusive
"""A conversion that conflicts with nothing waits for the eviction of a paused node.

Node 0 masters a table. Node 1 has a delegation for PR on it, and is paused. Node 2 requests CW,
which recalls that delegation. Node 3 then converts from NL to CR, which is compatible with both.

Expected: the conversion is granted within MAX_DELAY_S, as a new request for CR is.
--control omits the request for CW.
"""

import sys
import time

from harness import Cluster, run_reproduction

MAX_DELAY_S = 0.4


def measure_command(client, *arguments):
    start_time = time.monotonic()
    reply = client.execute(*arguments)
    assert reply == "OK" or isinstance(reply, int), f"{arguments}: {reply}"
    return round(time.monotonic() - start_time, 3)


def reproduce():
    with Cluster(4) as cluster:
        reader, writer, converter = map(cluster.connect, (1, 2, 3))
        name = next(name for name in map("table/{}".format, range(1000))
                    if reader.execute("LOCATE", name)[0] == 0)
        lock = converter.acquire_lock(name, "NL")
        for _ in range(50):
            reader.execute("UNLOCK", reader.acquire_lock(name, "PR"))
        assert reader.get_info()["delegation_count"] == "1"
        cluster.pause_node(1)
        time.sleep(0.1)
        if "--control" not in sys.argv:
            writer.acquire_lock(name, "CW", "ASYNC")
        time.sleep(0.02)
        request_s = measure_command(converter, "LOCK", name, "CR")
        conversion_s = measure_command(converter, "CONVERT", lock, "CR")
    return conversion_s > MAX_DELAY_S, f"{request_s=} {conversion_s=} limit_s={MAX_DELAY_S}"


run_reproduction(reproduce)

# case: API-40
"""A grant of LOCK.ATLEAST on a held CR lock has a stale value block that is valid.

No fault. A reader holds CR, and a PW holder writes a new value with an acknowledged release. The
reader's next LOCK.ATLEAST in CR is granted, and VALUE.GET returns the previous value.

--control uses a same-mode CONVERT instead.
"""

import sys

from harness import Cluster, run_reproduction


def write_value(writer, value):
    lock_id = writer.acquire_lock("row", "PW")
    assert writer.execute("VALUE.SET", lock_id, value) == "OK"
    assert writer.execute("UNLOCK", lock_id) == "OK"


def reproduce():
    with Cluster(2) as cluster:
        reader, writer = cluster.connect(0), cluster.connect(1)
        writer.acquire_lock("row", "NL")
        write_value(writer, "old")
        lock_id = reader.execute("LOCK.ATLEAST", "row", "CR")[0]
        write_value(writer, "new")
        command = ("CONVERT", lock_id) if "--control" in sys.argv else ("LOCK.ATLEAST", "row")
        reader.execute(*command, "CR", "ASYNC")
        assert reader.read_push() == ["granted", lock_id, "CR"]
        value = reader.execute("VALUE.GET", lock_id)
        return value == "old", f"expected: new, or an invalid value; actual: {value}"


if __name__ == "__main__":
    run_reproduction(reproduce)

# case: CLIENT-20
"""Two Python clients hold EX on equal names, if one name is a (str, Enum) member.

Trigger: no fault. The name is an instance of a str subclass whose __str__ differs from its value.
--control passes the member's value.
"""

import enum
import sys

from harness import Cluster, run_reproduction

import interlock


class Table(str, enum.Enum):
    FARES = "table/fares"


def run_scenario():
    name = Table.FARES.value if "--control" in sys.argv else Table.FARES
    assert isinstance(name, str) and name == "table/fares"
    with (Cluster(2) as cluster,
          interlock.Client(cluster.directory / "node-0.sock") as first_client,
          interlock.Client(cluster.directory / "node-1.sock") as second_client):
        first_lock = first_client.acquire("table/fares", "EX")
        try:
            second_lock = second_client.acquire(name, "EX", no_wait=True)
            assert second_lock.name == first_lock.name
            outcome = f"{second_lock.mode} beside {first_lock.mode}"
        except interlock.ConflictError:
            outcome = "ConflictError"
    return outcome != "ConflictError", f"expected: ConflictError; actual: {outcome}"


run_reproduction(run_scenario)

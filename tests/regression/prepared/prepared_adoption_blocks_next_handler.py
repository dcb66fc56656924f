# case: PREP-10
"""The locks that a recovery handler has prepared must not block its successor.

Trigger: node 1 is killed with a plain and a persistent EX. The handler adopts both, prepares its
transaction, as for one in doubt, and is killed before complete_recovery().
Expected: "Its orphans count as retained until a successor completes the recovery"
(docs/reference/transaction-support.md), so both are listed with is_retained, and the successor
adopts both names. A refusal of the prepare also passes. With --control, the handler prepares none.
"""

import sys
from pathlib import Path

import recovery_fixture
from harness import Cluster, compile_program, run_reproduction, wait_until
from prepared_fixture import list_entries
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAMES = ("@2/plain", "@2/persistent")
ANCHOR = '    if (command == "join_transaction") {'
PREPARE_COMMAND = r"""
    if (command == "begin_transaction") {
      transaction.emplace(*node.begin_transaction());
      return "ok";
    }
    if (command == "prepare") {
      return format_code(transaction->prepare(first).get_code());
    }
"""


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        source = Path(recovery_fixture.__file__).with_name("recovery_handler.cpp").read_text()
        compile_program(cluster.directory / "recovery_handler",
                        source.replace(ANCHOR, PREPARE_COMMAND + ANCHOR))
        handler, holder, client = RecoveryHandler(cluster, 0), *map(cluster.connect, (1, 2))
        holder.acquire_lock(NAMES[0], "EX")
        holder.acquire_lock(NAMES[1], "EX", "PERSISTENT")
        cluster.stop_node(1)
        handler.wait_for_recovery()
        adoptions = ";".join(f"adopt_lock {name} EX" for name in NAMES)
        handler.require_success(f"begin_transaction;{adoptions}")
        if "--control" not in sys.argv and handler.run_commands("prepare sale-1") != "ok":
            return False, "the prepare was refused"
        handler.process.kill()
        handler.process.wait()
        assert wait_until(lambda: list_entries(client, "ORPHAN.LIST"), 10)

        successor = RecoveryHandler(cluster, 0)
        successor.wait_for_recovery()
        is_retained = {entry["name"]: entry["is_retained"]
                       for entry in list_entries(client, "ORPHAN.LIST")}
        results = successor.run_commands(f"begin_transaction;{adoptions}").split(";")[1:]
        end_reply = client.execute("PREPARED.END", "sale-1")
        return (not all(is_retained.values()) or not all(map(str.isdigit, results)),
                f"{is_retained=} successor's adoptions: {results}; PREPARED.END: {end_reply}")


run_reproduction(reproduce)

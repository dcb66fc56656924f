# case: OPS-7
""""Replace a lost key" undoes the key's group access from "Run the database as another user".

The script runs the printed runbooks on the example hosts of the checkout's tests/support, and needs
root. Afterwards the database user can neither run an operator command nor open an embedded node.

--control: "Rotate the key" runs instead.
"""

import contextlib
import importlib.util
import io
import sys
import unittest.mock

from harness import run_reproduction, wait_until

STATUS_SCRIPT = (
    "set +e; setpriv --reuid postgres --regid postgres --init-groups interlock status 2>&1"
    " >/dev/null; echo status $?"
)


def reproduce_bug():
    if importlib.util.find_spec("pytest") is None:
        sys.modules["pytest"] = unittest.mock.Mock()
    sys.path.insert(0, "tests")
    from support.runbook_hosts import RunbookHosts

    with contextlib.redirect_stdout(io.StringIO()), contextlib.ExitStack() as stack:
        hosts = RunbookHosts(stack)
        hosts.run_section("Install on real hosts")
        hosts.run_section("Run the database as another user")
        assert wait_until(
            lambda: hosts.run_script("db0", STATUS_SCRIPT) == "status 0\n", 20
        ), "status failed"
        if "--control" in sys.argv:
            hosts.run_section("Rotate the key")
        else:
            for host_name in hosts.active_hosts:
                hosts.get_path(host_name, "/etc/interlock/cluster.key").unlink()
            hosts.run_section("Replace a lost key")
        output = " ".join(hosts.run_script("db0", STATUS_SCRIPT).split())
    return (
        output != "status 0",
        f"expected: `interlock status` as postgres gives status 0; actual: {output}",
    )


run_reproduction(reproduce_bug)

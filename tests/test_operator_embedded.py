"""The operator commands against nodes that another program embeds, here the benchmark."""

import contextlib
import os
import pathlib
import subprocess
import tempfile
import types

from support.cluster import BINARY
from support.operator_commands import get_report, wait_for_problems
from support.waiting import TIMEOUT, wait_until


@contextlib.contextmanager
def start_benchmark():
    """Yields an object with the `config_file` of a running benchmark's cluster."""
    arguments = ["setpriv", "--pdeathsig", "TERM", BINARY, "bench", "--workload", "ticketing",
                 "--nodes", "2", "--rate", "2000", "--sessions", "200", "--resources", "10000",
                 "--duration", "600", "--set", "timing.suspicion_timeout_ms=30000"]
    with tempfile.TemporaryDirectory(prefix="interlock-") as directory, subprocess.Popen(
            arguments, env={**os.environ, "TMPDIR": directory}) as benchmark:
        try:
            # The disk starts once the configuration is complete.
            pid_file = wait_until(lambda: next(pathlib.Path(directory).rglob("disk.pid"), None),
                                  "the benchmark has started its disk")
            yield types.SimpleNamespace(config_file=pid_file.with_name("cluster.toml"))
            assert benchmark.poll() is None
        finally:
            benchmark.terminate()
            benchmark.wait(TIMEOUT)


def test_embedded_nodes_answer_under_load():
    with start_benchmark() as cluster:
        assert all(node["metrics_address"] for node in wait_for_problems(cluster, [])["nodes"])

        def get_hottest_names():
            return [row["name"] for row in get_report(cluster, "top")["resources"][:1]]

        wait_until(lambda: get_hottest_names() == ["table/seat"], "top shows the seat table first")
        assert get_report(cluster, "locks", "--prefix", "seat/")["match_count"] >= 10000
        assert not get_report(cluster, "blockers")["is_partial"]

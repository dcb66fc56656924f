# case: DISK-173
"""With voters, `accept-image --discard-lock-log` erases the log of a node that has just started.

strace delays the command's write until a node has started, and has prepared a transaction or waits.
Expected: each confirmed prepare survives a restart. --control starts the node after the command.
"""

import os
import pathlib
import re
import signal
import subprocess

from field_fixture import (BINARY, IS_CONTROL, connect_client, create_voters, list_global_ids,
                           prepare_orphan, run_command, start_nodes, stop_nodes)
from harness import run_reproduction, wait_until


def end_tracer(process):
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    if tracer_id := int(re.search(r"TracerPid:\s*(\d+)", status)[1]):
        os.kill(tracer_id, signal.SIGKILL)


def is_kept_out(cluster):
    return "keeps node 0 out" in run_command(cluster, "status").stdout


def discard_beside_joiner():
    with create_voters(1) as cluster:
        stop_nodes(cluster.start())
        trace_file = cluster.directory / "trace"
        trace_file.touch()
        # With -D, the command is the child of this process, and continues once strace has ended.
        command = subprocess.Popen(
            ["strace", "-D", "-f", "-o", trace_file, "-P", cluster.directory / "disk.dev",
             "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=100s",
             BINARY, "accept-image", "--discard-lock-log", "--config", cluster.config_file],
            stderr=subprocess.PIPE, text=True)
        try:
            assert wait_until(lambda: "pwrite64(" in trace_file.read_text(), 60)
            expected_ids = []
            if not IS_CONTROL:
                cluster.spawn_node(0)
                assert wait_until(lambda: cluster.get_info(0).get("rebuilding") == 0
                                  or is_kept_out(cluster), 60)
                if cluster.get_info(0):
                    prepare_orphan(connect_client(cluster, 0), "first", "first")
                    expected_ids.append("first")
        finally:
            end_tracer(command)
        if "interlock admit" in command.communicate(timeout=60)[1]:  # Its write has timed out.
            run_command(cluster, "admit", 0)
        if IS_CONTROL:
            cluster.spawn_node(0)
        cluster.wait_for_members([0])
        prepare_orphan(connect_client(cluster, 0), "second", "second")
        expected_ids.append("second")
        stop_nodes(cluster)
        start_nodes(cluster)
        global_ids = list_global_ids(connect_client(cluster, 0))
    return global_ids != expected_ids, f"expected: {expected_ids}; actual: {global_ids}"


run_reproduction(discard_beside_joiner)

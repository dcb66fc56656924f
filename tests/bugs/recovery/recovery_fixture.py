"""An attached recovery handler that a script controls."""

import subprocess
from pathlib import Path

from harness import BUILD_DIRECTORY

HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


class RecoveryHandler:
    """Runs recovery_handler.cpp as a process that is attached to node_id."""

    def __init__(self, cluster, node_id):
        program = cluster.directory / "recovery_handler"
        if not program.exists():
            library_directory = BUILD_DIRECTORY / "lib"
            subprocess.run(
                [
                    "c++",
                    "-std=c++20",
                    Path(__file__).with_name("recovery_handler.cpp"),
                    "-Iinclude",
                    f"-L{library_directory}",
                    f"-Wl,-rpath,{library_directory}",
                    "-linterlock",
                    "-o",
                    program,
                ],
                check=True,
            )
        self.process = cluster.start_process(
            f"handler-{node_id}",
            program,
            cluster.directory / f"node-{node_id}.sock",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert (
            self.process.stdout.readline() == "ready\n"
        ), f"the handler of node {node_id} did not attach"

    def run_commands(self, line):
        self.process.stdin.write(line + "\n")
        return self.process.stdout.readline().strip()

    def require_success(self, line):
        results = self.run_commands(line)
        assert all(result == "ok" or result.isdigit() for result in results.split(";")), results

    def wait_for_recovery(self):
        incarnation = self.run_commands("wait_for_recovery 10000")
        assert incarnation[:1].isdigit(), incarnation
        return incarnation

"""The two releases that scripts/check-upgrade has built."""

import dataclasses
import os
import pathlib
import subprocess

from support.cluster import BINARY, REPOSITORY
from support.waiting import TIMEOUT


@dataclasses.dataclass(frozen=True)
class Release:
    source_directory: pathlib.Path
    binary: pathlib.Path

    def get_version(self):
        return self.run_program("--version").stdout.split()[1]

    def get_session_layout(self):
        files = (self.source_directory / "tests/session_layout").glob("[0-9]*.txt")
        return max(int(file.stem) for file in files)

    def run_program(self, *arguments):
        return subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True,
                              timeout=2 * TIMEOUT, check=False)

    def run_operator(self, cluster, *arguments, status=0):
        result = self.run_program(*arguments, "--config", cluster.config_file)
        assert status in (None, result.returncode), result
        return result


# The fixtures create each cluster with BINARY.
OLD = Release(BINARY.parents[2], BINARY)
NEW = Release(REPOSITORY, pathlib.Path(os.environ["INTERLOCK_NEW_BINARY"]).resolve())

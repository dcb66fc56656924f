"""A forked child of an embedding process changes nothing for its parent, alive or dead."""

import os
import subprocess
from pathlib import Path

from support.cluster import BINARY, TOLERANT_TIMING


def test_child_neither_releases_locks_nor_keeps_sockets(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING)
    cluster.start_disk()
    cluster.start_node(1)
    client = cluster.connect(1)
    with subprocess.Popen([BINARY.with_name("fork_test"), cluster.config_file], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as parent:
        line = parent.stdout.readline()
        assert line.startswith("child "), line
        assert not client.can_lock("row") and not client.can_lock("page")

        parent.kill()
        parent.wait()
        descriptors = Path(f"/proc/{line.split()[1]}/fd").iterdir()
        assert [path for path in descriptors if os.readlink(path).startswith("socket:")] == []
        cluster.start_node(0)
        cluster.connect(0).acquire_lock("row", "EX")

# case: API-54
"""A small disk call of an attached process takes one of the 65,531 blocks of threads and queues.

That many exceed the usual limits of a process, so this reads ClientHeader::last_block.
With --control, the call is larger than a block.
"""

import ctypes
import re
import sys
from pathlib import Path

from c_api import call_function, get_output
from harness import Cluster, run_reproduction

READ_SIZE = 128 << 10 if "--control" in sys.argv else 1
LAST_BLOCK_OFFSET = 8


def count_used_blocks():
    mapping = re.search(r"^(\w+)-\w+ \S+ 0+ .*interlock-sessions",
                        Path("/proc/self/maps").read_text(), re.MULTILINE)
    return ctypes.c_uint32.from_address(int(mapping[1], 16) + LAST_BLOCK_OFFSET).value


def run_scenario():
    with Cluster(1) as cluster:
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        assert call_function("node_flush_disk", node) == "ok"
        assert count_used_blocks() == 1
        buffer = ctypes.create_string_buffer(READ_SIZE)
        assert call_function("node_read_disk", node, 0, buffer, READ_SIZE) == "ok"
        block_count = count_used_blocks()
    return block_count != 1, f"blocks in use by one thread: expected 1, actual {block_count}"


run_reproduction(run_scenario)

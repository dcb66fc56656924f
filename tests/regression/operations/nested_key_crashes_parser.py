# case: OPS-114
"""A configuration with a deeply nested key crashes the program that reads it.

The file has 400 KB, below the limit of 1 MiB. Expected: exit status 2 for an unknown key.

--control: the key has 10 parts instead of 200,000.
"""

import pathlib
import sys
import tempfile

from harness import run_reproduction
from support.cluster import run_interlock


def read_configuration():
    with tempfile.TemporaryDirectory() as directory:
        config_file = pathlib.Path(directory) / "cluster.toml"
        config_file.write_text(".".join("a" * (10 if "--control" in sys.argv else 200_000)) + "=1")
        result = run_interlock("status", "--config", config_file)
    return result.returncode != 2, f"expected: exit status 2; actual: {result.returncode}"


run_reproduction(read_configuration)

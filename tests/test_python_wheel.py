"""The Python package, installed from its wheel without a network."""

import re
import shutil
import subprocess
import sys

from support.cluster import REPOSITORY
from support.waiting import TIMEOUT


def test_documented_examples_run_in_a_fresh_environment(cluster, tmp_path):
    def run_command(*command, cwd=tmp_path):
        return subprocess.run(command, cwd=cwd, stdout=subprocess.PIPE, text=True, check=True,
                              timeout=TIMEOUT).stdout

    shutil.copytree(REPOSITORY / "python", tmp_path / "python")
    pip, python = (sys.executable, "-m", "pip"), tmp_path / "venv/bin/python"
    run_command(*pip, "wheel", "--no-index", "--no-build-isolation", "./python")
    run_command(sys.executable, "-m", "venv", "--without-pip", "venv")
    run_command(*pip, "--python", python, "install", "--no-index", *tmp_path.glob("*.whl"))
    assert list(tmp_path.glob("venv/lib/*/site-packages/interlock/py.typed"))
    page = next(REPOSITORY.glob("docs/**/python.md")).read_text()
    examples = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    assert run_command(python, "-I", "-c", examples, cwd=cluster.directory) == "True False\n"
    assert cluster.connect(1).run_command("DISK.READ", 7, 2) == b"\1\1"

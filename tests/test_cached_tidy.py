"""tools/cached_tidy.py repeats a check after any change of its inputs, and only then."""

import json
import shutil
import subprocess
import sys

import pytest
from support.cluster import REPOSITORY

pytestmark = pytest.mark.release_only

CONFIG = "Checks: -*,modernize-use-nullptr\nWarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n"
FINDING = "inline int* pointer = 0;"
FILES = {
    ".clang-tidy": CONFIG,
    "src/main.cpp": f'#include "header.hpp"\ntypedef int Id;\n#ifdef OPTION\n{FINDING}\n#endif\n',
    "src/unlisted.cpp": "",
    "include/header.hpp": "inline int* suppressed = 0;  // NOLINT\n",
}


def run_tidy(checkout, flags="", source_file="src/main.cpp"):
    (checkout / "compile_commands.json").write_text(json.dumps([{
        "directory": str(checkout), "file": f"{checkout}/src/main.cpp",
        "command": f"/usr/bin/c++ -std=c++20 {flags} -I{checkout}/include "
                   f"-c {checkout}/src/main.cpp"}]))
    result = subprocess.run(
        [sys.executable, REPOSITORY / "tools/cached_tidy.py", "--build-directory", ".",
         "--cache-directory", "../cache", source_file],
        cwd=checkout, text=True, stdout=subprocess.PIPE, check=False)
    return result.returncode, result.stdout.splitlines()[-1].removeprefix("clang-tidy: ")


PASSED = (0, "0 files unchanged, 1 checked, 0 failed")
FAILED = (1, "0 files unchanged, 1 checked, 1 failed")


@pytest.fixture
def checkout(tmp_path):
    for name, text in FILES.items():
        (tmp_path / "first" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "first" / name).write_text(text)
    assert run_tidy(tmp_path / "first") == PASSED
    return tmp_path / "first"


def test_another_checkout_uses_the_result(checkout):
    copy = shutil.copytree(checkout, checkout.with_name("second"))
    assert run_tidy(copy) == (0, "1 files unchanged, 0 checked, 0 failed")


@pytest.mark.parametrize("name, text", [
    ("src/main.cpp", FINDING),
    ("src/main.cpp", '#include "missing.hpp"\n'),
    ("include/header.hpp", "inline int* suppressed = 0;\n"),
    ("src/header.hpp", FINDING),
    (".clang-tidy", CONFIG.replace("nullptr", "using")),
    ("src/.clang-tidy", CONFIG.replace("nullptr", "using")),
], ids=["source", "missing_header", "comment", "shadowing_header", "config", "nested_config"])
def test_changed_input_is_checked_and_its_failure_is_not_cached(checkout, name, text):
    (checkout / name).write_text(text)
    assert [run_tidy(checkout), run_tidy(checkout)] == [FAILED, FAILED]


def test_changed_flags_are_checked(checkout):
    assert run_tidy(checkout, "-DOPTION") == FAILED


def test_file_without_a_compile_command_is_always_checked(checkout):
    assert [run_tidy(checkout, source_file="src/unlisted.cpp") for _ in range(2)] == [PASSED] * 2

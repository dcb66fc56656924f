"""Fixes the offsets and enumerators of the memory that a node shares with an attached process.

INTERLOCK_UPDATE_TRANSCRIPTS=1 rewrites the file of a layout version that is not released.
"""

import hashlib
import os
import re
import subprocess

import pytest

from support.cluster import REPOSITORY

pytestmark = pytest.mark.release_only  # It runs no binary.

LAYOUT_DIRECTORY = REPOSITORY / "tests/session_layout"
SOURCE = """#include "session/layout.hpp"
using namespace interlock::detail;
int size = sizeof(NodePage) + sizeof(ClientHeader) + sizeof(SessionBlock) + sizeof(QueueBlock) +
           sizeof(Operation);
"""
# Each side has objects of these types for itself.
UNSHARED_TYPES = ("SessionError", "Segment", "SubmissionWriter", "SubmissionReader")


def run_clang(include_directories, *options):
    includes = [f"-I{REPOSITORY / directory}" for directory in
                (*include_directories, "include", "src/api", "src/core", "src/io")]
    return subprocess.run(["clang++", "-std=c++20", "-fsyntax-only", *includes, "-Xclang", *options,
                           "-x", "c++", "-"],
                          input=SOURCE, stdout=subprocess.PIPE, text=True, check=True).stdout


def describe_layout(include_directories=()):
    lines = []
    records = run_clang(include_directories, "-fdump-record-layouts")
    for record in records.split("*** Dumping AST Record Layout\n"):
        name = re.match(r" +0 \| \w+ interlock::detail::(.*)", record)
        if name and name[1] not in UNSHARED_TYPES:
            # Omits the standard library's own members and base classes.
            lines += [line.rstrip() for line in record.splitlines()
                      if line.strip() and not re.search(r" _\w+$|\(base\)|nvsize", line)]
    declarations = run_clang(include_directories, "-ast-print", "-Xclang", "-ast-dump-filter",
                             "-Xclang", "interlock")
    lines += dict.fromkeys(re.sub(r"\s+", " ", enumeration) for enumeration in
                           re.findall(r"enum (?:class )?\w+ :[^{;]*{[^}]*}", declarations))
    return "\n".join(lines) + "\n"


def read_layout_header():
    return (REPOSITORY / "src/api/session/layout.hpp").read_text()


def test_layout_is_as_recorded():
    version = re.search(r"kLayoutVersion = (\d+);", read_layout_header())[1]
    released_lines = (LAYOUT_DIRECTORY / "released.txt").read_text().splitlines()
    checksums = dict(line.split()[:2] for line in released_lines if not line.startswith("#"))
    for released_version, checksum in checksums.items():
        content = (LAYOUT_DIRECTORY / f"{released_version}.txt").read_bytes()
        assert hashlib.sha256(content).hexdigest() == checksum
    layout, layout_file = describe_layout(), LAYOUT_DIRECTORY / f"{version}.txt"
    if version not in checksums and "INTERLOCK_UPDATE_TRANSCRIPTS" in os.environ:
        layout_file.write_text(layout)
    assert layout == layout_file.read_text()


@pytest.mark.parametrize("header_name, old_text, new_text", [
    ("layout.hpp", "  bool is_admission_enabled;", "  bool is_admission_enabled, is_new;"),
    ("operation.hpp", "OperationType : std::uint8_t {", "OperationType : std::uint8_t { added,"),
])
def test_inserted_field_or_enumerator_is_detected(tmp_path, header_name, old_text, new_text):
    header = (REPOSITORY / "src/api/session" / header_name).read_text()
    assert old_text in header
    (tmp_path / "session").mkdir()
    (tmp_path / "session" / header_name).write_text(header.replace(old_text, new_text))
    assert describe_layout([tmp_path]) != describe_layout()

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
#include "session/data_slot.hpp"
using namespace interlock::detail;
int size = sizeof(NodePage) + sizeof(ClientHeader) + sizeof(SessionBlock) + sizeof(QueueBlock) +
           sizeof(Operation) + sizeof(DataSlot) + sizeof(DataSlotAddress) +
           sizeof(UnwrittenPageReply);
"""
# Each side has objects of these types for itself.
UNSHARED_TYPES = ("SessionError", "Segment", "SubmissionWriter", "SubmissionReader")
# Each starts a mapping, and nothing follows it.
GROWING_TYPES = ("::NodePage", "::ClientHeader")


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
            # Omits the standard library's own members and base classes, and the path of a union.
            lines += [line.rstrip() for line in record.splitlines() if line.strip()
                      and not re.search(r" _\w+$|\(base\)|nvsize|\(anonymous at", line)]
    declarations = run_clang(include_directories, "-ast-print", "-Xclang", "-ast-dump-filter",
                             "-Xclang", "interlock")
    lines += dict.fromkeys(re.sub(r"\s+", " ", enumeration) for enumeration in
                           re.findall(r"enum (?:class )?\w+ :[^{;]*{[^}]*}", declarations))
    return "\n".join(lines) + "\n"


def read_layout_version(constant_name):
    header = (REPOSITORY / "src/api/session/layout.hpp").read_text()
    return re.search(rf"{constant_name} = (\d+);", header)[1]


def parse_layout(text):
    """Returns the field lines and the size of each record, and the enumerators of each enum."""
    fields, sizes, enumerators = {}, {}, {}
    for line in text.splitlines():
        if match := re.fullmatch(r"enum (?:class )?(\w+ : \S+) {(.*)}", line):
            enumerators[match[1]] = re.findall(r"[^, ][^,]*[^, ]|\w", match[2])
        elif match := re.fullmatch(r" +0 \| \w+ (.*)", line):
            record_name = match[1]
            fields[record_name] = set()
        elif match := re.search(r"sizeof=(\d+)", line):
            sizes[record_name] = int(match[1])
        else:
            fields[record_name].add(" ".join(line.split()))
    return fields, sizes, enumerators


def list_incompatibilities(previous_text, text):
    """A layout may fill padding, extend GROWING_TYPES, and add enumerators at the end."""
    previous_fields, previous_sizes, previous_enumerators = parse_layout(previous_text)
    fields, sizes, enumerators = parse_layout(text)
    problems = [f"{name}: {line}" for name, lines in previous_fields.items()
                for line in sorted(lines - fields.get(name, set()))]
    problems += [f"{name}: its size" for name, size in previous_sizes.items()
                 if sizes.get(name) != size and not name.endswith(GROWING_TYPES)]
    problems += [f"{name}: its enumerators" for name, values in previous_enumerators.items()
                 if enumerators.get(name, [])[:len(values)] != values]
    return problems


def read_previous_layout():
    return (LAYOUT_DIRECTORY / f"{read_layout_version('kMinLayoutVersion')}.txt").read_text()


def test_layout_is_as_recorded():
    version = read_layout_version("kLayoutVersion")
    released_lines = (LAYOUT_DIRECTORY / "released.txt").read_text().splitlines()
    checksums = dict(line.split()[:2] for line in released_lines if not line.startswith("#"))
    for released_version, checksum in checksums.items():
        content = (LAYOUT_DIRECTORY / f"{released_version}.txt").read_bytes()
        assert hashlib.sha256(content).hexdigest() == checksum
    layout, layout_file = describe_layout(), LAYOUT_DIRECTORY / f"{version}.txt"
    if version not in checksums and "INTERLOCK_UPDATE_TRANSCRIPTS" in os.environ:
        layout_file.write_text(layout)
    assert layout == layout_file.read_text()


def test_layout_only_appends_to_that_of_the_previous_release():
    # test_layout_is_as_recorded() shows that the file describes the headers.
    version = int(read_layout_version("kLayoutVersion"))
    assert version - int(read_layout_version("kMinLayoutVersion")) in (0, 1)
    layout = (LAYOUT_DIRECTORY / f"{version}.txt").read_text()
    assert list_incompatibilities(read_previous_layout(), layout) == []


@pytest.mark.parametrize("header_name, old_text, new_text, is_compatible", [
    ("layout.hpp", "  bool is_admission_enabled;", "  bool is_admission_enabled, is_new;", True),
    ("layout.hpp", "  bool is_admission_enabled;", "  bool is_new, is_admission_enabled;", False),
    ("operation.hpp", "  std::uint64_t size = 0;", "  std::uint64_t size = 0, added = 0;", False),
    ("operation.hpp", "OperationType : std::uint8_t {", "OperationType : std::uint8_t { added,",
     False),
])
def test_inserted_field_or_enumerator_is_detected(tmp_path, header_name, old_text, new_text,
                                                  is_compatible):
    header = (REPOSITORY / "src/api/session" / header_name).read_text()
    assert old_text in header
    (tmp_path / "session").mkdir()
    (tmp_path / "session" / header_name).write_text(header.replace(old_text, new_text))
    layout = describe_layout([tmp_path])
    assert layout != describe_layout()
    assert (list_incompatibilities(read_previous_layout(), layout) == []) == is_compatible

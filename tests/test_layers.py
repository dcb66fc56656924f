"""The build refuses an include that cmake/layers.cmake forbids, and a node links no tool."""

import shutil
import subprocess

import pytest
from support.cluster import BINARY, REPOSITORY

pytestmark = pytest.mark.release_only

FORBIDDEN_INCLUDES = {
    "core/requester/requester.cpp": '"engine/engine.hpp"',
    "core/lock/lock_queues.cpp": '"../master/master.hpp"',
    "core/engine/engine.cpp": "<sys/socket.h>",
    "io/config/key_file.cpp": "<transport/transport.hpp>",
    "io/disk/disk_image.cpp": '"cluster/local_cluster.hpp"',
}


def run_command(*arguments):
    return subprocess.run(arguments, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          check=False)


def test_forbidden_include_fails_the_build(tmp_path):
    source_directory, build_directory = tmp_path / "source", tmp_path / "build"
    shutil.copytree(REPOSITORY, source_directory,
                    ignore=shutil.ignore_patterns("build", "build-*", "dist", ".*"))
    configuration = run_command("cmake", "-S", source_directory, "-B", build_directory, "-GNinja",
                                "-DINTERLOCK_BUILD_PROGRAM=OFF")
    assert configuration.returncode == 0, configuration.stdout
    for path, header in FORBIDDEN_INCLUDES.items():
        with open(source_directory / "src" / path, "a") as source_file:
            source_file.write(f"#include {header}\n")
    build = run_command("cmake", "--build", build_directory)
    assert build.returncode != 0
    for header in FORBIDDEN_INCLUDES.values():
        assert f"forbids #include {header}" in " ".join(build.stdout.split())


@pytest.mark.parametrize("program, namespace", [
    ("bench", "interlock::bench::"), ("check", "interlock::checker::"), ("demo", "ticketing::")])
def test_tool_is_a_separate_program(program, namespace):
    assert namespace in run_command("nm", "--demangle", f"{BINARY}-{program}").stdout
    assert namespace not in run_command("nm", "--demangle", BINARY).stdout


@pytest.mark.parametrize("program", ["interlock-demo", "interlock_audit_client"])
def test_example_uses_the_shared_library(program):
    symbols = run_command("nm", "--demangle", BINARY.with_name(program)).stdout
    assert " U interlock::Node::open" in symbols
    assert "interlock::Engine::" not in symbols

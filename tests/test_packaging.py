"""The installed product, used outside the checkout with the code and commands of the manual."""

import json
import os
import re
import shutil
import subprocess

import pytest
from support.cluster import BINARY, REPOSITORY, TOLERANT_TIMING
from support.waiting import wait_until

pytestmark = pytest.mark.release_only

BUILD_DIRECTORY = BINARY.parents[1]
EXAMPLES = REPOSITORY / "examples/embedding"
MANUAL = "".join((REPOSITORY / "docs" / page).read_text() for page in (
    "guide/getting-started.md", "guide/locking.md", "reference/embedding.md"))
BUILD_TIMEOUT_S = 1800


def run_command(*arguments, directory=None, **variables):
    """Returns the standard output of a command that must succeed."""
    environment = {**os.environ, **{key: str(value) for key, value in variables.items()}}
    result = subprocess.run(list(map(str, arguments)), cwd=directory, env=environment, text=True,
                            capture_output=True, timeout=BUILD_TIMEOUT_S, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def list_code_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```$", MANUAL, re.MULTILINE | re.DOTALL)


def write_project(directory, cmake_text):
    shutil.copytree(EXAMPLES, directory)
    (directory / "CMakeLists.txt").write_text(cmake_text)
    return directory


def translate_to_c(cmake_text):
    return cmake_text.replace(" CXX)", " C)").replace(".cpp", ".c")


def build_project(directory, *options):
    run_command("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja", *options)
    # At idle priority, because pytest-xdist's other workers run their clusters meanwhile.
    run_command("chrt", "--idle", 0, "cmake", "--build", directory / "build", "--parallel",
                min(len(os.sched_getaffinity(0)), 16), CCACHE_BASEDIR=directory)
    return directory / "build/first_lock"


def verify_programs(cluster, programs, **variables):
    """Each program must join as node 1, and wait for the lock that a client of node 0 holds."""
    cluster.start_disk()
    cluster.start_node(0)
    holder = cluster.connect(0)
    for program in programs:
        holder.run_command("LOCK", "seat/17", "PR")
        with subprocess.Popen([program, cluster.config_file, "1"], stdout=subprocess.PIPE,
                              env={**os.environ, **variables}, text=True) as process:
            try:
                wait_until(lambda: is_exclusive_request_queued(cluster), "the program waits")
            finally:
                holder.run_command("UNLOCKALL")
            assert (process.stdout.read(), process.wait()) == ("holding seat/17 in EX\n", 0)


def is_exclusive_request_queued(cluster):
    """A new CR request is compatible with the holder, so only a waiter can refuse it."""
    return run_command("redis-cli", "-s", cluster.get_socket_file(0),
                       "LOCK", "seat/17", "CR", "NOWAIT").startswith("CONFLICT")


def list_declared_functions():
    """Returns the public functions that the headers declare and do not define."""
    def read_header(name):
        text = (REPOSITORY / "include/interlock" / name).read_text()
        return re.sub(r"/\*.*?\*/|//[^\n]*", "", text, flags=re.DOTALL)

    names = set(re.findall(r"\b(interlock_\w+)\(", read_header("interlock.h")))
    cpp_text = read_header("interlock.hpp") + read_header("types.hpp")
    names |= {f"interlock::{name}"
              for name in re.findall(r"^INTERLOCK_API .*?(\w+)\(", cpp_text, re.MULTILINE)}
    for name, body in re.findall(r"class INTERLOCK_API (\w+) \{(.*?)private:", cpp_text, re.DOTALL):
        methods = re.findall(r"(~?\w+|operator=)\([^;]*(?<!= delete);", body)
        names |= {f"interlock::{name}::{method}" for method in methods}
    return names


def test_library_exports_exactly_the_public_api():
    output = run_command("nm", "--dynamic", "--defined-only", "--demangle", "--just-symbols",
                         BUILD_DIRECTORY / "lib/libinterlock.so")
    symbols = [line for line in output.splitlines() if not line.startswith("INTERLOCK_")]
    assert [line for line in symbols if "@@INTERLOCK_" not in line or "detail::" in line] == []
    assert {re.split(r"[(\[@]", line)[0] for line in symbols} == list_declared_functions()


def test_manual_shows_only_code_of_the_examples():
    sources = "".join(path.read_text() for path in EXAMPLES.iterdir())
    blocks = list_code_blocks("cpp") + list_code_blocks("c")
    assert blocks and [block for block in blocks if block not in sources] == []


@pytest.mark.parametrize("heading, function", [
    ("Disk I/O and value blocks", "write_page"),
    ("Cached locks and the lease", "is_cached_page_current"),
    ("Being fenced and rejoining", "run_server"), ("The recovery handler", "handle_recoveries")])
def test_section_of_manual_shows_its_own_example(heading, function):
    assert f" {function}(" in MANUAL.split(f"## {heading}\n")[1].split("\n## ")[0]


def test_man_pages_name_every_command_and_function():
    commands = re.findall(r"^  ([a-z-]+) ", run_command(BINARY, "--help").split("Subcommands:")[1],
                          re.MULTILINE)
    functions = [name for name in list_declared_functions() if name.startswith("interlock_")]
    for page, names in (("interlock.1", commands), ("interlock.3", functions)):
        words = re.findall(r"[\w-]+", (REPOSITORY / "man" / page).read_text().replace("\\-", "-"))
        assert names and set(names) - set(words) == set(), page


def test_moved_prefix_runs_the_recipes(tmp_path, create_cluster):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "original")
    prefix = (tmp_path / "original").rename(tmp_path / "moved")
    shutil.copytree(EXAMPLES.with_name("basics"), tmp_path / "basics")
    project = write_project(tmp_path / "project",
                            list_code_blocks("cmake")[0].replace("first_lock.cpp", "recipes.cpp"))
    program = build_project(project, f"-DCMAKE_PREFIX_PATH={prefix}")
    cluster = create_cluster(2, TOLERANT_TIMING, binary=prefix / "bin/interlock")
    cluster.start_disk()
    assert run_command(program, cluster.config_file).splitlines() == [
        "retried: 1", "conversion: ok", "version 1 is current: 0", "version 2 is current: 1",
        "recovering node 1", "granted"]


def test_moved_prefix_runs_the_sqlite_extension(tmp_path, cluster):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "original")
    library = (tmp_path / "original").rename(tmp_path / "moved") / "lib/libinterlock_sqlite.so"
    assert f"=> {library.parent}/libinterlock.so" in run_command("ldd", library)
    assert run_command("sqlite3", "-bail", ":memory:", f".load {library}",
                       f".open file:db?vfs=interlock&socket={cluster.get_socket_file(0)}",
                       "CREATE TABLE t(x)", ".vfsname") == "interlock\n"


@pytest.mark.parametrize("soname", ["libinterlock.so.0", "libinterlock.so.1"])
def test_installation_keeps_the_library_of_an_earlier_release(tmp_path, soname):
    """Both releases of 0.1.0 installed libinterlock.so.0.1.0, with different sonames."""
    old_library = tmp_path / "lib/libinterlock.so.0.1.0"
    old_library.parent.mkdir()
    run_command("cc", "-shared", "-xc", "/dev/null", f"-Wl,-soname,{soname}", "-o", old_library)
    old_library.with_name(soname).symlink_to(old_library.name)
    old_library.with_name("libinterlock.so").symlink_to(soname)
    old_content = old_library.read_bytes()
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    run_command("/sbin/ldconfig", "-n", old_library.parent)
    assert old_library.with_name(soname).read_bytes() == old_content
    assert old_library.with_name("libinterlock.so").read_bytes() != old_content


def extract_debian_package(directory):
    """Builds the package, checks its metadata, and returns the prefix of its extracted files."""
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("interlock_*.deb")
    dependencies = re.findall(r"(?:^|, )([^ ,\n]+)",
                              run_command("dpkg-deb", "--field", package, "Depends"))
    assert {"nbdkit", "libnbd0", "libssl3", "libstdc++6"} <= set(dependencies)
    assert [name for name in dependencies if name.endswith("-dev")] == []
    run_command("dpkg-deb", "--raw-extract", package, directory / "root")
    assert "ldconfig" in (directory / "root/DEBIAN/triggers").read_text()
    return directory / "root/usr"


def test_debian_package_serves_c_and_cpp_programs_and_the_demo(tmp_path, create_cluster):
    prefix = extract_debian_package(tmp_path / "package")
    for path in ("share/man/man1/interlock.1", "share/man/man3/interlock.3",
                 "lib/libinterlock_sqlite.so"):
        assert (prefix / path).is_file()
    assert ({path.name for path in prefix.glob("lib/systemd/system/*")}
            == {path.name for path in REPOSITORY.glob("deploy/**/*.service")})

    programs = []
    cmake_text = list_code_blocks("cmake")[0]
    for index, (text, command) in enumerate(
            zip((cmake_text, translate_to_c(cmake_text)), list_code_blocks("sh"), strict=True)):
        project = write_project(tmp_path / f"project-{index}", text)
        run_command("sh", "-c", command, directory=project,
                    PKG_CONFIG_PATH=prefix / "lib/pkgconfig")
        programs += [project / "first_lock",
                     build_project(project, f"-DCMAKE_PREFIX_PATH={prefix}")]
    verify_programs(create_cluster(2, TOLERANT_TIMING, binary=prefix / "bin/interlock"), programs,
                    LD_LIBRARY_PATH=str(prefix / "lib"))

    report = json.loads(run_command(prefix / "bin/interlock", "demo", "--json", "--duration", "2"))
    assert report["passed"] and report["confirmed_count"] > 0


def commit_working_tree(directory):
    """Returns the URL of a new repository with the sources as they are now, committed or not."""
    ignored = shutil.ignore_patterns("build", "build-*", "dist", ".*")
    shutil.copytree(REPOSITORY, directory, ignore=ignored)
    for command in (["init", "--initial-branch=main"], ["add", "."], ["commit", "--message=Test"]):
        run_command("git", "-c", "user.name=Test", "-c", "user.email=test@example.org", *command,
                    directory=directory)
    return directory.as_uri()


def test_fetch_content_builds_only_the_library_and_leaks_nothing(tmp_path, create_cluster):
    base_text, fetch_text = list_code_blocks("cmake")
    cpp_text = re.sub(r"find_package.*\n", lambda _: fetch_text, base_text)
    # The top directory enables only C. A subdirectory builds the C++ program.
    project = write_project(tmp_path / "project",
                            translate_to_c(cpp_text) + "enable_testing()\nadd_subdirectory(cpp)\n")
    write_project(project / "cpp",
                  re.sub(r"find_package.*\n", "", base_text).replace("(first_lock", "(cpp_lock"))
    program = build_project(project, "-DCMAKE_EXPORT_COMPILE_COMMANDS=ON",
                            f"-DINTERLOCK_URL={commit_working_tree(tmp_path / 'repository')}")
    build_directory = program.parent
    verify_programs(create_cluster(2, TOLERANT_TIMING), [program, build_directory / "cpp/cpp_lock"])

    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        is_library = "/interlock-src/" in entry["file"]
        assert ("-O2" in entry["command"].split()) == is_library
        assert is_library or not re.search(r" -(W|f|D)|interlock-src/src", entry["command"])
        assert not re.search(r"interlock-src/(tools|examples|tests|src/programs)/|_test\.|nbdkit_",
                             entry["file"])
    assert "Total Tests: 0" in run_command("ctest", "--test-dir", build_directory, "--show-only")
    run_command("cmake", "--install", build_directory, "--prefix", tmp_path / "prefix")
    assert not (tmp_path / "prefix").exists()

"""Runs clang-tidy on the files that have not already passed it with the same inputs.

A file's key covers this program, clang-tidy's binary, the file's compile commands, and the path and
content of each file that it includes and of each .clang-tidy above those. The includes are resolved
on every run. Paths are relative to the current directory, so that checkouts share their results.
"""

import argparse
import collections
import concurrent.futures
import functools
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TIDY_COMMAND = ["clang-tidy-22", "--quiet", "--extra-arg=-fno-caret-diagnostics"]
MAX_UNUSED_AGE_S = 30 * 24 * 3600


@functools.cache
def hash_file(path: str) -> str:
    """Generated headers include others by their absolute paths."""
    return hashlib.sha256(Path(path).read_bytes().replace(bytes(Path.cwd()), b".")).hexdigest()


@functools.cache
def list_config_files(path: str) -> list[str]:
    candidates = (directory / ".clang-tidy" for directory in Path(path).parents
                  if directory.is_relative_to(Path.cwd()))
    return [str(candidate) for candidate in candidates if candidate.exists()]


def scan_dependencies(entries: list[dict[str, str]], job_count: int) -> dict[str, list[list[str]]]:
    """Returns the files that each source file reads, once per command that can be preprocessed."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        # clang-tidy defines this macro.
        json.dump([entry | {"command": f"{entry['command']} -D__clang_analyzer__"}
                   for entry in entries], database)
        database.flush()
        output = subprocess.run(
            ["clang-scan-deps-22", "-compilation-database", database.name, "-j", str(job_count),
             "-format=experimental-full"], stdout=subprocess.PIPE, check=False).stdout
    dependencies = collections.defaultdict(list)
    for unit in json.loads(output)["translation-units"]:
        for command in unit["commands"]:
            dependencies[command["input-file"]].append(command["file-deps"])
    return dependencies


def compute_keys(build_directory: Path, job_count: int) -> dict[str, str]:
    """Omits a file without a compile command, or with one that cannot be preprocessed."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    commands = collections.defaultdict(list)
    for entry in entries:
        commands[entry["file"]].append([entry["directory"], entry["command"]])
    tool_hashes = [hash_file(__file__), hash_file(shutil.which(TIDY_COMMAND[0]) or TIDY_COMMAND[0])]
    keys = {}
    for source_file, path_lists in scan_dependencies(entries, job_count).items():
        if len(path_lists) == len(commands[source_file]):
            paths = set().union(*path_lists)
            paths.update(*map(list_config_files, paths))
            inputs = [*map(json.dumps, commands[source_file]),
                      *(f"{path} {hash_file(path)}" for path in paths)]
            lines = sorted(line.replace(str(Path.cwd()), ".") for line in inputs)
            keys[source_file] = hashlib.sha256("\n".join(tool_hashes + lines).encode()).hexdigest()
    return keys


def run_tidy(build_directory: Path, source_file: str) -> bool:
    result = subprocess.run([*TIDY_COMMAND, "-p", str(build_directory), source_file], text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    print(result.stdout, end="", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("files", nargs="+", type=Path)
    options = parser.parse_args()
    options.cache_directory.mkdir(parents=True, exist_ok=True)
    keys = compute_keys(options.build_directory, options.jobs)
    cached_keys = {path.name for path in options.cache_directory.iterdir()}
    files = sorted((str(path.resolve()) for path in options.files), key=os.path.getsize,
                   reverse=True)
    changed_files = [path for path in files if keys.get(path) not in cached_keys]
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = executor.map(functools.partial(run_tidy, options.build_directory), changed_files)
        failed_files = {path for path, has_passed in zip(changed_files, results) if not has_passed}
    # A file that was edited during the run may have been checked in either version.
    hash_file.cache_clear()
    final_keys = compute_keys(options.build_directory, options.jobs) if changed_files else keys
    for path in (keys.keys() & files) - failed_files:
        if final_keys.get(path) == keys[path]:
            (options.cache_directory / keys[path]).touch()
    for entry in options.cache_directory.iterdir():
        if entry.stat().st_mtime < time.time() - MAX_UNUSED_AGE_S:
            entry.unlink()
    print(f"clang-tidy: {len(files) - len(changed_files)} files unchanged, "
          f"{len(changed_files)} checked, {len(failed_files)} failed")
    return int(bool(failed_files))


if __name__ == "__main__":
    sys.exit(main())

"""Helpers of the scripts in this directory: mock fence agents, client processes, volumes."""

import contextlib
import os
import subprocess
import sys

from harness import BUILD_DIRECTORY, Cluster, wait_until

IS_CONTROL = "--control" in sys.argv
# The file fenced-N exists while the mock storage refuses node N. fail-N makes `off` fail.
AGENT_SOURCE = """#!/bin/sh
cd "$(dirname "$0")"
eval "$(cat)"
echo "$action $plug" >> agent.log
if [ "$action" = on ]; then rm -f "fenced-$plug"; exit; fi
[ ! -e "fail-$plug" ] && touch "fenced-$plug"
"""
CLIENT_SOURCE = """
import sys
from harness import Client
client = Client(sys.argv[1])
for line in sys.stdin:
    try:
        print(client.execute(*line.split()), flush=True)
    except OSError as error:
        print(error, flush=True)
"""


def edit_configs(cluster, old_text, new_text):
    for config_id in ("disk", *range(cluster.node_count)):
        path = cluster.get_config_path(config_id)
        path.write_text(path.read_text().replace(old_text, new_text))


class FenceAgentCluster(Cluster):
    """The script's own process never connects, since it would be in each node's process list."""

    def __init__(self, node_count, agent_source=AGENT_SOURCE, fence_timeout_ms=2000, **options):
        super().__init__(node_count, **options)
        (self.directory / "agent").write_text(agent_source)
        (self.directory / "agent").chmod(0o755)
        for node_id in range(node_count):
            (self.directory / f"{node_id}.fence").write_text(f"plug={node_id}\n")
            edit_configs(self, f"\nid = {node_id}\n", (
                f'\nid = {node_id}\nfence_agent = "./agent"\n'
                f'fence_options_file = "{node_id}.fence"\nfence_timeout_ms = {fence_timeout_ms}\n'))

    def wait_until_healthy(self, timeout_s=20):
        assert wait_until(lambda: is_healthy(self), timeout_s), \
            self.run_operator_command("status").stdout

    def is_fenced(self, node_id):
        return (self.directory / f"fenced-{node_id}").exists()

    def start_client(self, node_id):
        return self.start_process(
            "client", sys.executable, "-c", CLIENT_SOURCE, f"node-{node_id}.sock",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def is_healthy(cluster):
    return cluster.run_operator_command("status").returncode == 0


def exchange_line(process, line):
    print(line, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def compile_program(cluster, source):
    program, library_directory = cluster.directory / "application", BUILD_DIRECTORY / "lib"
    subprocess.run(
        ["c++", "-std=c++20", "-x", "c++", "-", "-Iinclude", f"-L{library_directory}",
         f"-Wl,-rpath,{library_directory}", "-linterlock", "-pthread", "-o", program],
        input=source.encode(), check=True)
    return program


def run_command(*command):
    subprocess.run(list(map(str, command)), check=True)


def enter_mount_namespace():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])


@contextlib.contextmanager
def mount_image_volume(cluster):
    """Puts the image of `cluster` on an ext4 file system of its own, and yields its mount point."""
    volume = cluster.directory / "volume"
    volume.mkdir()
    run_command("truncate", "--size=512M", cluster.directory / "device")
    run_command("mkfs.ext4", "-q", cluster.directory / "device")
    run_command("mount", "-o", "loop", cluster.directory / "device", volume)
    edit_configs(cluster, "[disk]\n", '[disk]\nimage_file = "volume/disk.img"\n')
    with cluster:
        try:
            yield volume
        finally:
            run_command("umount", "--lazy", volume)

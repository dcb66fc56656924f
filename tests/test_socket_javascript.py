"""node-redis with its default settings, which parses each integer as a double."""

import contextlib
import json
import os
import subprocess

import pytest

from support.cluster import run_interlock
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

# Runs each line of its input, a command in JSON, and prints the reply or the error's first word.
RELAY_SOURCE = """
(async () => {
  const client = require("redis").createClient({socket: {path: process.argv[1]}});
  await client.connect();
  for await (const line of require("readline").createInterface({input: process.stdin})) {
    const reply = await client.sendCommand(JSON.parse(line))
                              .catch(error => error.message.split(" ")[0]);
    console.log(JSON.stringify(reply));
  }
  process.exit(0);
})();
"""


@contextlib.contextmanager
def connect_node_redis(cluster):
    def run_command(*arguments):
        print(json.dumps(list(map(str, arguments))), file=program.stdin, flush=True)
        return json.loads(program.stdout.readline())

    command = ["timeout", str(TIMEOUT), "node", "-e", RELAY_SOURCE, cluster.get_socket_file(0)]
    with subprocess.Popen(command, env={**os.environ, "NODE_PATH": "/usr/share/nodejs"}, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        yield run_command


@pytest.mark.bug("API-58")
def test_tokens_beyond_the_precision_of_a_double_are_distinct(create_cluster):
    cluster = create_cluster(1).start()
    backup_file = cluster.directory / "backup"
    assert run_interlock("backup", backup_file, "--config", cluster.config_file).returncode == 0
    cluster.stop_node(0)
    cluster.disk.terminate()
    cluster.disk.wait()
    result = run_interlock("restore", backup_file, "--config", cluster.config_file,
                           "--highest-token", 1 << 60)
    assert result.returncode == 0, result.stderr
    cluster.start()
    tokens = []
    with connect_node_redis(cluster) as run_command:
        for _ in range(50):
            lock_id = run_command("LOCK", "row", "EX")
            tokens.append(int(run_command("LOCK.TOKEN", lock_id)))
            assert run_command("UNLOCK", lock_id) == "OK"
    assert tokens == sorted(set(tokens)) and tokens[0] > 1 << 60


@pytest.mark.bug("API-59")
def test_connection_without_locks_works_after_a_rejoin(create_cluster):
    cluster = create_cluster(2).start()
    with connect_node_redis(cluster) as run_command:
        assert run_command("UNLOCK", run_command("LOCK", "row", "EX")) == "OK"
        holder = cluster.connect(0)
        holder.acquire_lock("held", "EX")
        cluster.pause_node(0)
        cluster.connect(1).acquire_lock("held", "EX")
        cluster.resume_node(0)
        wait_until(lambda: get_error_code(holder.run_command("LEASE")), "node 0 is fenced")
        cluster.wait_for_members([0, 1])
        assert isinstance(run_command("LOCK", "row", "EX"), int)
        assert not cluster.connect(1).can_lock("row")

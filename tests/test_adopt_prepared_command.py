"""`interlock adopt-prepared` runs a command while it holds a prepared transaction."""

import json
import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY, run_interlock
from support.prepared_load import list_entries, list_global_ids, run_checked
from support.waiting import TIMEOUT, wait_until


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(3).start()


@pytest.fixture
def token(cluster):
    """Prepares "xa" on node 1, orphans it, and returns the fencing token of its EX lock."""
    client = cluster.connect(1)
    client.acquire_lock("fare", "PR")
    fencing_token = client.run_command("LOCK.TOKEN", client.acquire_lock("seat", "EX"))
    run_checked(client, "TXN.PREPARE", "xa")
    run_checked(client, "TXN.END", "ORPHAN")
    wait_until(lambda: is_orphan(cluster), "no session holds xa")
    return int(fencing_token)


def is_orphan(cluster):
    return list_entries(cluster.connect(0), "PREPARED.LIST")[0]["is_orphan"]


def make_arguments(cluster, *options, global_id="xa"):
    return ["adopt-prepared", "--socket", cluster.get_socket_file(2), *options, global_id, "--"]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.fixture
def adopter(cluster, token):
    """A running adopter with --end. `grandchild_pid` is a child of its command."""
    arguments = make_arguments(cluster, "--end") + ["sh", "-c", "sleep 600 & echo $!; wait"]
    with subprocess.Popen(["env", "--default-signal", BINARY, *arguments], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            process.grandchild_pid = int(process.stdout.readline())
            yield process
        finally:
            process.terminate()


def test_command_gets_the_locks_and_its_arguments_unchanged(cluster, token):
    result = run_interlock(*make_arguments(cluster, "--end"), "sh", "-c",
                           'cat "$INTERLOCK_ADOPTION_FILE"; printf "%s|" "$@" >&2', "sh",
                           "[a,b]", "", "--end", "--", "status", "x y")
    assert (result.returncode, result.stderr) == (0, "[a,b]||--end|--|status|x y|")
    report = json.loads(result.stdout)
    fare, seat = report["locks"]
    assert report["global_id"] == "xa"
    assert fare == {"name": "fare", "held_mode": "PR", "fencing_token": None}
    assert seat["name"] == "seat" and int(seat["fencing_token"]) > token
    assert list_global_ids(cluster.connect(0)) == [] and cluster.connect(0).can_lock("seat")


def test_transaction_stays_prepared_without_end_or_after_a_failure(cluster, token):
    for options, command, status in [((), ["true"], 0), (["--end"], ["sh", "-c", "exit 7"], 7),
                                     (["--end"], ["no-such-program"], 127)]:
        assert run_interlock(*make_arguments(cluster, *options), *command).returncode == status
        assert is_orphan(cluster) and not cluster.connect(0).can_lock("seat")


def test_failed_adoption_runs_no_command(cluster, adopter):
    for global_id, cause in [("xa", "a session holds"), ("unknown", "no prepared transaction")]:
        result = run_interlock(*make_arguments(cluster, global_id=global_id), "echo", "started")
        assert (result.returncode, result.stdout) == (1, "") and cause in result.stderr


def test_unknown_option_is_a_usage_error(cluster, token):
    result = run_interlock(*make_arguments(cluster, "--ends"), "echo", "started")
    assert (result.returncode, result.stdout) == (2, "") and "--ends" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT])
def test_signal_reaches_the_command(cluster, adopter, signal_number):
    assert not is_orphan(cluster)
    adopter.send_signal(signal_number)
    assert adopter.wait(TIMEOUT) == 128 + signal.SIGTERM
    wait_until(lambda: not is_running(adopter.grandchild_pid), "the command's child has ended")
    assert is_orphan(cluster)


def test_failure_of_the_node_kills_the_command(cluster, adopter):
    cluster.stop_node(2, signal.SIGKILL)
    assert adopter.wait(TIMEOUT) == 1
    wait_until(lambda: not is_running(adopter.grandchild_pid), "the command's child has ended")
    assert "the command was killed" in adopter.stderr.read()
    wait_until(lambda: is_orphan(cluster), "no session holds xa")
    assert not cluster.connect(0).can_lock("seat")

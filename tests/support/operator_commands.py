"""Runs the operator commands against a Cluster."""

import contextlib
import datetime
import json

from support.cluster import run_interlock
from support.stall_monitor import record_stalls
from support.waiting import TIMEOUT, wait_until

# Every byte that a terminal, JSON, DOT or a shell treats specially, and its printed form.
HOSTILE_BYTES = b'\x1b[2J"\\\n\r\x00\xff\xc2\x9b&lt;{}%s'
HOSTILE_TEXT = r'\x1b[2J"\\\x0a\x0d\x00\xff\xc2\x9b&lt;{}%s'

# Seconds from a stall to its demotion: a member counts as slow for 1 s, and the record is swapped.
MAX_DEMOTION_DELAY = 2.0


def run_operator(cluster, *arguments, status=0, timeout=TIMEOUT, config_file=None, prefix=()):
    """Returns the CompletedProcess. `timeout` is that of the command, in seconds.

    Checks the exit status unless `status` is None, and that the output is printable.
    """
    result = run_interlock(*arguments, "--config", config_file or cluster.config_file,
                           "--timeout", round(timeout * 1000), prefix=prefix)
    assert status in (None, result.returncode), result
    assert (result.stdout + result.stderr).replace("\n", "").isprintable(), result
    return result


def get_report(cluster, *arguments, **options):
    return json.loads(run_operator(cluster, *arguments, "--json", **options).stdout)


def get_text(cluster, *arguments, **options):
    return run_operator(cluster, *arguments, **options).stdout


def is_explained_by_stall(event, stalls):
    """A promotion only ends a demotion, which needs its own explanation."""
    if event["type"] != "demoted" or event["cause"] not in ("unresponsive", "slow"):
        return event["type"] == "promoted"
    event_time = datetime.datetime.fromisoformat(event["time"]).timestamp()
    return any(start_time <= event_time <= end_time + MAX_DEMOTION_DELAY
               for start_time, end_time in stalls)


@contextlib.contextmanager
def record_membership_events(cluster, **options):
    """Yields a list that has the block's events after it, except those of measured stalls."""
    def list_events():
        # A recovery adds the `phases` of its departure later.
        return [event | {"phases": None}
                for event in get_report(cluster, "events", **options)["events"]]

    new_events = []
    with record_stalls(cluster) as stalls:
        initial_events = list_events()
        yield new_events
        final_events = list_events()
    assert [event for event in initial_events if event not in final_events] == []
    new_events += [event for event in final_events
                   if event not in initial_events and not is_explained_by_stall(event, stalls)]


def get_codes(findings):
    return {finding["code"] for finding in findings}


def wait_for_problems(cluster, codes, **options):
    """Waits until `status` reports exactly the problems `codes`, and returns its report."""
    def find_report():
        result = run_operator(cluster, "status", "--json", status=None, **options)
        report = json.loads(result.stdout)
        assert result.returncode == (1 if report["problems"] else 0)
        return get_codes(report["problems"]) == set(codes) and report

    return wait_until(find_report, f"the problems are {codes}")


def connect_session(cluster, node_id, label):
    """Returns a RESP3 connection with a labelled transaction, whose ID is in `.transaction`."""
    client = cluster.connect(node_id, 3)
    assert client.run_command("TXN.LABEL", label) == "OK"
    client.transaction = client.run_command("TXN.ID").decode()
    return client

# case: CLIENT-1
"""LOCK.ATLEAST reports EX beside another node's PR, after a LOCK.ATLEAST that changes nothing.

Two nodes hold PR. One pipelines `LOCK.ATLEAST name PR ASYNC` and `LOCK.ATLEAST name EX`. The second
must fail or be refused. There is no fault. This is a variant of CLIENT-1.

--control reads the first command's push before it sends the second.
"""

import sys

import harness

TRIAL_COUNT = 20


def check_exclusion():
    with harness.Cluster(2) as cluster:
        other_client, grant_count = cluster.connect(1), 0
        for index in range(TRIAL_COUNT):
            client, name = cluster.connect(0), f"row/{index}"
            other_client.acquire_lock(name, "PR")
            client.acquire_lock(name, "PR")
            first = harness.encode_command("LOCK.ATLEAST", name, "PR", "ASYNC")
            second = harness.encode_command("LOCK.ATLEAST", name, "EX", "TIMEOUT", 30)
            if "--control" in sys.argv:
                client.socket.sendall(first)
                assert client.read_push()[0] == "granted"
                first = b""
            client.socket.sendall(first + second)
            client.read_reply()
            reply = client.read_reply()
            grant_count += isinstance(reply, list) and reply[2] == "EX"
            client.close()
        return grant_count != 0, f"EX beside another node's PR: {grant_count} of {TRIAL_COUNT}"


harness.run_reproduction(check_exclusion)

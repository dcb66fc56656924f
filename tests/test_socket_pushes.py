"""RESP3: ASYNC requests and push messages."""

from support.resp import Push, get_error_code


def test_reply_precedes_the_pushes_of_its_request(cluster, name):
    client = cluster.connect(0, protocol=3)
    request_count = 1000
    client.send_pipeline([("LOCK", f"{name}{index}", "EX", "ASYNC")
                          for index in range(request_count)])
    replied, queued, granted = set(), set(), set()
    while len(granted) < request_count:
        message = client.read_message()
        if isinstance(message, Push):
            assert message[1] in replied - granted
            if message[0] == "queued":
                assert message[1] not in queued
                queued.add(message[1])
                continue
            assert message[0] == "granted"
            granted.add(message[1])
        else:
            replied.add(message)
    # Only the takeover after a demotion makes an uncontended request wait.
    assert not queued or any("demoted" in cluster.read_log(f"node-{node_id}")
                             for node_id in cluster.nodes)


def test_failures_arrive_as_pushes(cluster, name):
    cluster.connect(0).acquire_lock(name, "EX")
    client = cluster.connect(1, protocol=3)
    lock_id = client.acquire_lock(name, "CR", "ASYNC", "NOWAIT")
    assert client.read_push() == ("failed", lock_id, "CONFLICT")

    lock_id = client.acquire_lock(name, "CR", "ASYNC", "TIMEOUT", 50)
    if (push := client.read_push()) == ("queued", lock_id, "CR"):
        push = client.read_push()
    assert push == ("failed", lock_id, "TIMEOUT")

    lock_id = client.acquire_lock(name, "NL")
    client.send_command("CONVERT", lock_id, "PR", "NOWAIT", "ASYNC")
    assert client.read_message() == "OK"
    assert client.read_message() == ("failed", lock_id, "CONFLICT")
    assert client.run_command("CONVERT", lock_id, "NL", "ASYNC") == "OK"
    assert client.read_push() == ("granted", lock_id, "NL")


def test_blocking_notice_comes_once_per_stronger_mode(cluster, name):
    holder = cluster.connect(0, protocol=3)
    lock_id = holder.acquire_lock(name, "PW")
    for node, mode in [(1, "PR"), (2, "PR"), (1, "EX"), (2, "PR")]:
        cluster.connect(node, protocol=3).queue_lock(name, mode)
    assert holder.read_push() == ("blocking", lock_id, "PR")
    assert holder.read_push() == ("blocking", lock_id, "EX")
    assert not holder.has_input(0.1)


def test_blocking_notice_follows_the_reply_that_grants_the_lock(cluster, name):
    holder, second, third = (cluster.connect(node, protocol=3) for node in range(3))
    holder.acquire_lock(name, "EX")
    second.send_command("LOCK", name, "EX")
    assert holder.read_push()[0] == "blocking"
    third.queue_lock(name, "PR")
    holder.run_command("UNLOCKALL")
    lock_id = second.read_message()
    assert second.read_message() == ("blocking", lock_id, "PR")


def test_pushes_reach_a_connection_that_waits(cluster, name):
    cluster.connect(0).acquire_lock(f"{name}/awaited", "EX")
    client = cluster.connect(1, protocol=3)
    lock_id = client.acquire_lock(name, "EX", "NOTXN")
    client.send_command("LOCK", f"{name}/awaited", "EX")
    cluster.wait_for_pending_requests(1, 1)
    cluster.connect(2, protocol=3).queue_lock(name, "CW")
    assert client.read_push() == ("blocking", lock_id, "CW")


def test_try_lock_notifies_only_on_request(cluster, name):
    holder, other = cluster.connect(0, protocol=3), cluster.connect(1)
    lock_id = holder.acquire_lock(name, "EX")
    assert not other.can_lock(name, "EX")
    assert get_error_code(other.run_command("LOCK", name, "PR", "NOWAIT", "NOTIFY")) == "CONFLICT"
    assert holder.read_push() == ("blocking", lock_id, "PR")


def test_resp2_connection_gets_no_push(cluster, name):
    holder = cluster.connect(0)
    assert get_error_code(holder.run_command("LOCK", name, "EX", "ASYNC")) == "ERR"
    holder.acquire_lock(name, "EX")
    cluster.connect(1, protocol=3).queue_lock(name, "EX")
    assert not holder.has_input(0.1)

"""RESP framing, pipelining, bad input, and the commands that Redis clients send."""

import os
import random
import socket
import stat

import pytest

from support.resp import Error, encode_command, get_error_code

BAD_COMMANDS = [
    (("NOSUCH", "a"), "unknown command 'NOSUCH'"),
    ((b"\r\n+OK\xff",), r"'\x0d\x0a+OK\xff'"),
    (("LOCK", "a"), "LOCK name mode"),
    (("UNLOCKALL", "a"), "wrong number of arguments"),
    (("LOCK", "a", "RW"), "unknown mode 'RW'"),
    (("LOCK", "", "EX"), "1 to 255 bytes"),
    (("LOCK", "n" * 256, "EX"), "256"),
    (("LOCATE", "n" * 256), "256"),
    (("LOCK", "a", "EX", "LATER"), "unknown option 'LATER'"),
    (("LOCK", "a", "EX", "TIMEOUT"), "TIMEOUT must be an integer"),
    (("LOCK", "a", "EX", "TIMEOUT", -1), "got '-1'"),
    (("LOCK", "a", "EX", "TIMEOUT", "1.5"), "got '1.5'"),
    (("LOCK", "a", "EX", "TIMEOUT", 2**63), "TIMEOUT must be an integer"),
    (("LOCK.ATLEAST", "a", "EX", "NOTXN"), "unknown option 'NOTXN'"),
    (("CONVERT", "OWN", "NL", "NOTXN"), "unknown option 'NOTXN'"),
    (("CONVERT", "OWN", "NL", "ASYNC"), "HELLO 3"),
    (("UNLOCK", "abc"), "lock_id must be an integer"),
    (("UNLOCK", 0), "not a lock of this connection"),
    (("CANCEL", ""), "lock_id must be an integer"),
    (("VALUE.SET", "OWN", "v" * 65), "65"),
    (("TXN.JOIN", "xyz"), "32 hexadecimal digits"),
    (("TXN.LABEL", "l" * 256), "256"),
    (("TXN.COST", 2**32), "cost must be an integer"),
    (("TXN.ATTACH", "OWN"), "already belongs to a transaction"),
    (("DISK.READ", -1, 1), "offset must be an integer"),
    (("DISK.READ", 0, -1), "length must be an integer"),
    (("DISK.WRITE", "0x10", "a"), "offset must be an integer"),
    (("HELLO", "three"), "protocol version"),
    (("HELLO", 3, "AUTH", "user", "password"), "no password"),
    (("CLIENT", "KILL", "a"), "'KILL'"),
    (("CLIENT", "SETNAME", "n" * 256), "256"),
    (("SELECT", 1), "database"),
    (("CONFIG", "SET", "a"), "'SET'"),
]


def test_bad_command_gets_an_error_and_affects_no_lock(cluster, name):
    client = cluster.connect(0)
    lock_id = client.acquire_lock(name, "EX")
    for command, expected_text in BAD_COMMANDS:
        reply = client.run_command(*(lock_id if item == "OWN" else item for item in command))
        assert get_error_code(reply) == "ERR" and expected_text in reply.message, command
    assert not cluster.connect(1).can_lock(name, "CR")
    assert client.run_command("UNLOCKALL") == 1


def test_foreign_and_stale_lock_ids_are_refused(cluster, name):
    owner, other = cluster.connect(0), cluster.connect(0)
    other.run_command("TXN.JOIN", owner.run_command("TXN.ID"))
    stale_lock = other.acquire_lock(name, "EX")
    other.run_command("UNLOCK", stale_lock)
    lock_id = owner.acquire_lock(name, "EX", "NOTXN")
    for bad_id in (lock_id, stale_lock):
        for command, *arguments in [("UNLOCK",), ("CONVERT", "NL"), ("VALUE.GET",),
                                    ("VALUE.SET", "x"), ("TXN.ATTACH",), ("TXN.DETACH",)]:
            assert get_error_code(other.run_command(command, bad_id, *arguments)) == "ERR"
    assert get_error_code(other.run_command("CANCEL", lock_id)) == "ERR"
    assert other.run_command("CANCEL", stale_lock) == 0
    assert not other.can_lock(name, "CR")


@pytest.mark.parametrize("data", [
    b"*3\r\n$10\r\nDISK.WRITE\r\n$1\r\n0\r\n$16777217\r\n", b"*2\r\n$99999999999999999999\r\n",
    b"*1000000000\r\n", b"*-5\r\n", b"*1\r\n:1\r\n", b"*1\r\n$4\r\nPINGxx", b'LOCK "a\r\n',
    b"x" * 70000], ids=lambda data: repr(data[:30]))
def test_malformed_input_is_refused_at_once_and_closes_the_connection(cluster, name, data):
    client = cluster.connect(0)
    client.socket.sendall(encode_command("LOCK", f"@1/{name}", "EX", "NOWAIT") + data)
    assert client.read_reply() > 0
    error = client.read_reply()
    assert error.code == "ERR" and error.message.startswith("Protocol error")
    with pytest.raises(EOFError):
        client.read_reply()
    cluster.connect(1).acquire_lock(f"@1/{name}", "EX")


def test_random_bytes_affect_no_other_connection(cluster, name):
    holder = cluster.connect(0)
    holder.acquire_lock(name, "EX")
    generator = random.Random(1)
    valid = b"".join(encode_command(*command) for command, _ in BAD_COMMANDS)
    for _ in range(200):
        data = bytearray(valid)
        for _ in range(generator.randrange(1, 10)):
            data[generator.randrange(len(data))] = generator.randrange(256)
        with cluster.connect(0) as client:
            client.socket.sendall(data)
            client.read_reply()
    assert holder.run_command("UNLOCKALL") == 1


def test_inline_commands(cluster):
    client = cluster.connect(0)
    client.socket.sendall(b'\r\nping\nLOCK\t"inline name" ex  NOWAIT\r\n*0\r\nECHO \'a b\'\r\n')
    assert [type(client.read_reply()) for _ in range(3)] == [str, int, bytes]
    assert not cluster.connect(1).can_lock("inline name")


def test_command_may_arrive_byte_by_byte(cluster, name):
    client = cluster.connect(0)
    for byte in encode_command("LOCK", name, "EX"):
        assert not client.has_input(0.001)
        client.socket.sendall(bytes([byte]))
    assert client.read_reply() > 0


def test_waiting_command_holds_back_later_ones_but_not_earlier_replies(cluster, name):
    holder, client = cluster.connect(0, protocol=3), cluster.connect(1)
    holder.acquire_lock(f"{name}/b", "EX")
    client.send_pipeline([("LOCK", f"{name}/a", "EX"), ("LOCK", f"{name}/b", "EX"),
                          ("LOCK", f"{name}/c", "EX", "NOWAIT"), ("PING",), ("UNLOCKALL",)])
    assert client.read_reply() > 0
    assert holder.read_push()[0] == "blocking"
    assert not client.has_input(0.1)
    assert holder.can_lock(f"{name}/c") and not holder.can_lock(f"{name}/a")
    holder.run_command("UNLOCKALL")
    assert [client.read_reply() for _ in range(4)][2:] == ["PONG", 3]


def test_random_pipeline_matches_sequential_execution(cluster, name):
    generator = random.Random(2)
    names = [f"{name}{index}" for index in range(40)]
    for index, resource in enumerate(names):
        cluster.connect(index % 3).acquire_lock(resource, "CR" if index < 5 else "NL")
    commands, expected, held = [], [], set()
    for index in range(5000):
        choice, resource = generator.random(), generator.choice(names)
        if choice < 0.8:
            commands.append(("LOCK", resource, "EX", "NOWAIT"))
            is_free = resource not in held and resource not in names[:5]
            expected.append("lock" if is_free else "CONFLICT")
            held.update([resource] * is_free)
        elif choice < 0.9:
            commands.append(("UNLOCKALL",))
            expected.append(len(held))
            held.clear()
        else:
            command, reply = generator.choice([(("ECHO", index), b"%d" % index),
                                               (("LOCK", "", "EX", "NOWAIT"), "ERR")])
            commands.append(command)
            expected.append(reply)
    replies = cluster.connect(0).run_pipeline(commands)
    assert [get_error_code(reply) or ("lock" if command[0] == "LOCK" else reply)
            for command, reply in zip(commands, replies)] == expected


def test_half_closed_connection_gets_its_replies(cluster, name):
    client = cluster.connect(0)
    client.send_pipeline([("LOCK", f"@1/{name}", "EX"), ("DISK.READ", 0, 0), ("UNLOCKALL",)])
    client.socket.shutdown(socket.SHUT_WR)
    assert [client.read_reply() for _ in range(3)][1:] == [b"", 1]
    with pytest.raises(EOFError):
        client.read_reply()


def test_hello_selects_the_protocol(cluster):
    client = cluster.connect(0)
    assert client.run_command("HELLO")[:2] == [b"server", b"interlock"]
    assert get_error_code(client.run_command("HELLO", 4)) == "NOPROTO"
    assert client.run_command("CLIENT", "GETNAME") is None
    description = client.run_command("HELLO", 3, "SETNAME", "worker")
    assert (description[b"proto"], description[b"id"]) == (3, client.run_command("CLIENT", "ID"))
    assert client.run_command("CLIENT", "GETNAME") == b"worker"
    assert client.run_command("HELLO", 2)[4:6] == [b"proto", 2]


def test_connection_commands(cluster):
    client = cluster.connect(0)
    assert client.run_pipeline([
        ("PING",), ("PING", "a"), ("SELECT", 0), ("CLIENT", "SETINFO", "lib-name", "x"),
        ("COMMAND", "DOCS"), ("CONFIG", "GET", "save"), ("CONFIG", "GET", "other"), ("QUIT",),
    ]) == ["PONG", b"a", "OK", "OK", [], [b"save", b""], [], "OK"]
    with pytest.raises(EOFError):
        client.read_reply()


def test_info_reports_membership_and_statistics(cluster, name):
    client = cluster.connect(1)
    before = client.get_info()
    client.acquire_lock(name, "EX")
    assert isinstance(client.run_command("LOCK", name, "EX", "NOWAIT"), Error)
    info = client.get_info()
    assert (info["node"], info["members"], info["state"]) == (1, 3, "member")
    assert info["process_id"] == cluster.nodes[1].pid and info["incarnation"] and info["epoch"]
    assert [info[key] - before[key] for key in ("request_count", "conflict_count")] == [2, 1]
    assert client.run_command("INFO", "cluster").startswith(b"# Cluster\r\nnode:1\r\n")
    assert client.run_command("INFO", "nosuch") == b""


def test_socket_is_owner_only(cluster):
    assert stat.S_IMODE(os.stat(cluster.get_socket_file(0)).st_mode) == 0o600


def test_capabilities_list_each_command_with_its_options(cluster):
    client = cluster.connect(0)
    reply = client.run_command("CAPABILITIES")
    usages = dict(zip(reply[::2], reply[1::2]))
    assert usages[b"LOCK"].startswith(b"name mode [NOWAIT]") and usages[b"QUIT"] == b""
    assert b"LOCK.DEPEND" not in usages

# case: OPS-1
"""A node's peer port returns to the keys of its start when its key file becomes unusable.

The key is rotated as in operations.md, and `status` confirms each step. Node 0 then loses its key
file, and `status` still lists the new key for it. Its peer port must accept that key, and no other.
--control leaves the key file in place.
"""

import contextlib
import json
import secrets
import signal
import subprocess
import sys

from harness import Cluster, run_reproduction, wait_until


def write_keys(path, lines):
    temporary_path = path.with_suffix(".new")
    temporary_path.touch(0o600)
    temporary_path.write_text("".join(f"{line}\n" for line in lines))
    temporary_path.replace(path)


def get_node_keys(cluster):
    return [
        node.get("keys")
        for node in json.loads(cluster.run_operator_command("status", "--json").stdout)["nodes"]
    ]


def is_key_accepted(port, key_line):
    identity, secret = key_line.split(":")
    command = [
        "openssl",
        "s_client",
        "-connect",
        f"127.0.0.1:{port}",
        "-tls1_3",
        "-groups",
        "P-256",
    ]
    command += [
        "-ciphersuites",
        "TLS_AES_128_GCM_SHA256",
        "-psk_identity",
        identity,
        "-psk",
        secret,
    ]
    output = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=10
    ).stdout
    return "Reused, TLSv1.3" in output


def can_lock_through_peer(cluster):
    with contextlib.suppress(OSError):
        with contextlib.closing(cluster.connect(1)) as client:
            reply = client.execute("LOCK", "@0/seat", "EX", "TIMEOUT", 300)
            return isinstance(reply, int) and client.get_info()["members"] == "2"
    return False


def reproduce_fault():
    cluster = Cluster(2)
    shared_path, node_path = cluster.directory / "cluster.key", cluster.directory / "node-0.key"
    old_key, new_key = shared_path.read_text().strip(), f"key-2:{secrets.token_hex(32)}"
    write_keys(node_path, [old_key])
    config_path = cluster.get_config_path(0)
    config_path.write_text(f'key_file = "{node_path.name}"\n' + config_path.read_text())
    with cluster:
        for lines in ([old_key, new_key], [new_key, old_key], [new_key]):
            for path in (shared_path, node_path):
                write_keys(path, lines)
            identities = [line.split(":")[0] for line in lines]
            assert get_node_keys(cluster) == [identities] * 2, f"status does not list {identities}"
        if "--control" not in sys.argv:
            node_path.unlink()
        reported_keys = get_node_keys(cluster)[0]
        assert reported_keys == ["key-2"], f"status lists {reported_keys} for node 0"
        accepts_old_key = is_key_accepted(cluster.node_ports[0], old_key)
        accepts_new_key = is_key_accepted(cluster.node_ports[0], new_key)
        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        has_rejoined = wait_until(lambda: can_lock_through_peer(cluster), 15)
        return (
            accepts_old_key or not accepts_new_key or not has_rejoined,
            (
                "expected accepts_removed_key=False accepts_current_key=True node_1_rejoins=True;"
                " actual "
                f"accepts_removed_key={accepts_old_key} accepts_current_key={accepts_new_key}"
                f" node_1_rejoins={has_rejoined}"
            ),
        )


run_reproduction(reproduce_fault)

# case: DISK-20
"""O23, B12 (DISK-7 with --format): EX is granted although the former holder's agent has failed.

Node 2's client holds EX. The node is killed, and its agent fails. The image is lost, and
`accept-image --format` replaces it. The nodes wait for node 2 on such an image, so the operator
keeps it out, which does not confirm its fence. --control keeps the image, and omits --format.
"""

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, exchange_line


def try_lock(cluster):
    client = cluster.start_client(0)
    reply = exchange_line(client, "LOCK @0/seat EX TIMEOUT 1500")
    client.communicate()
    return reply.isdigit()


def accept_image():
    with FenceAgentCluster(3) as cluster:
        (cluster.directory / "fail-2").touch()
        holder = cluster.start_client(2)
        assert exchange_line(holder, "LOCK @0/seat EX").isdigit()
        cluster.stop_node(2)
        assert not try_lock(cluster)
        cluster.disk.terminate()
        cluster.disk.wait()
        if not IS_CONTROL:
            (cluster.directory / "disk.img").unlink()
        result = cluster.run_operator_command("accept-image", *([] if IS_CONTROL else ["--format"]))
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            return False, "accept-image was refused"
        cluster.start_disk()
        assert wait_until(
            lambda: cluster.run_operator_command("evict", 2, "--keep-out").returncode == 0, 10)
        assert wait_until(lambda: cluster.read_log("agent").count("on 0") >= 2, 20)
        is_granted = wait_until(lambda: try_lock(cluster), 8)
        assert holder.poll() is None and not cluster.is_fenced(2)
        return is_granted, f"EX beside the unfenced holder: expected no grant, actual {is_granted=}"


run_reproduction(accept_image)

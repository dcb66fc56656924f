# case: RBD-1 @exclusive
# case: RBD-1 --late-write @exclusive
"""C3, promises 1 and 2: the fence on Ceph fails if an embedding process has a global C++ locale.

An application calls std::locale::global(std::locale("")) under en_US.UTF-8, and embeds node 1.
Node 0 is `interlock node`. The script compiles the locale with localedef (Debian package: locales).

Default: the application holds a lock in EX, and is killed. Node 0 must get that lock.
--survivor: node 0 is killed instead, and the application must get its lock.
--late-write: as the default, but the Ceph user has `mon 'allow *'`, and the application is paused
  while it writes. After node 0 has got the lock and has written, the application resumes. Node 0
  must read its own write.
--control: the application runs under C.UTF-8.
"""

import os
import subprocess
import sys
import time

from ceph_fixture import OBJECT_SIZE, create_rbd_cluster, start_ceph_cluster
from harness import compile_program, run_reproduction
from support.cluster import pause_process
from support.resp import get_error_code

APPLICATION_SOURCE = r"""
#include <cstdio>
#include <interlock/interlock.hpp>
#include <locale>
#include <thread>
#include <vector>

using namespace interlock;

int main(int, char** arguments) {
  std::locale::global(std::locale(""));
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Result<Node> node = Node::open(arguments[1], 1);
  std::printf("open: %s\n", node.is_ok() ? "ok" : node.get_status().get_message().c_str());
  if (!node.is_ok()) return 0;
  std::getchar();
  for (int attempt = 0; attempt < 3; ++attempt) {
    Result<Transaction> transaction = node->begin_transaction();
    if (!transaction.is_ok() || !transaction->acquire("seat", Mode::EX).is_ok()) continue;
    std::puts("granted");
    std::getchar();
    std::vector<std::jthread> writers;
    for (int index = 0; index < 64; ++index) {
      writers.emplace_back([&node, index] {
        while (node->write_disk(index % 4 * (4 << 20), std::as_bytes(std::span("stale", 5)),
                                /*is_durable=*/false).is_ok()) {
        }
      });
    }
    return 0;
  }
  std::puts("refused");
}
"""
OFFSETS = [index * OBJECT_SIZE for index in range(4)]
IS_LATE_WRITE = "--late-write" in sys.argv


def request_lock(client):
    for _ in range(3):
        reply = client.run_command("LOCK", "seat", "EX")
        if get_error_code(reply) != "TRYAGAIN":
            break
    return reply


def run_command(application):
    application.stdin.write("\n")
    application.stdin.flush()


def fence_embedded_node():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        if IS_LATE_WRITE:
            ceph.run_command("auth caps", entity="client.interlock",
                             caps=["mon", "allow *", "osd", "profile rbd pool=interlock"])
        cluster.start_disk()
        cluster.start_node(0)
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE)
        subprocess.run(["localedef", "-i", "en_US", "-f", "UTF-8",
                        cluster.directory / "en_US.UTF-8"], check=True)
        environment = ({"LC_ALL": "C.UTF-8"} if "--control" in sys.argv else
                       {"LC_ALL": "en_US.UTF-8", "LOCPATH": str(cluster.directory)})
        application = cluster.nodes[1] = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", program, cluster.config_file], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | environment)
        if (line := application.stdout.readline().strip()) != "open: ok":
            assert "locale" in line, line
            return False, f"the locale is refused: {line}"
        client = cluster.connect(0)
        if "--survivor" in sys.argv:
            client.acquire_lock("seat", "EX")
            cluster.kill_nodes(0)
            run_command(application)
            line = application.stdout.readline().strip()
            return line != "granted", f"expected: granted; actual after 3 attempts: {line}"
        run_command(application)
        assert application.stdout.readline() == "granted\n"
        if IS_LATE_WRITE:
            run_command(application)
            time.sleep(1)
            pause_process(application)
        else:
            cluster.kill_nodes(1)
        reply = request_lock(client)
        print(cluster.run_operator("status", status=None, timeout=2).stdout)
        entries = subprocess.run(["ceph", "--conf", ceph.config_file, "osd", "blocklist", "ls"],
                                 capture_output=True, text=True, check=True).stdout.split()[::2]
        if not IS_LATE_WRITE or not isinstance(reply, int):
            return not isinstance(reply, int), (
                f"expected: a grant; actual after 3 attempts: {reply}, blocklist: {entries}")
        for offset in OFFSETS:
            assert client.run_command("DISK.WRITE", offset, "fresh", "seat") == "OK"
        cluster.resume_node(1)
        time.sleep(3)
        values = [client.run_command("DISK.READ", offset, 5) for offset in OFFSETS]
    return set(values) != {b"fresh"}, (
        f"expected: the holder of EX reads its own writes; actual: {values}, blocklist: {entries}")


run_reproduction(fence_embedded_node)

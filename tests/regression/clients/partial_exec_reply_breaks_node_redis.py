# case: SOCK-10
# case: SOCK-10 --kill
"""The node sends the start of a reply to EXEC while the block waits, which hangs node-redis.

node-redis, with its defaults, waits for a lock inside multi(). Its node restarts, so exec() fails,
and the program knows that it has no lock. The library reconnects, but its decoder keeps the array
that the node had begun. The program then runs a transaction on a free name: LOCK.ATLEAST and
UNLOCKALL. Expected: it completes, and node 1 can lock that name.

--kill ends the connection with CLIENT KILL instead of a restart.
--control waits for the lock without multi().
"""

import os
import signal
import subprocess
import sys
import time

import harness

CLIENT_SOURCE = r"""
const sleep = (duration_ms, value) => new Promise(done => setTimeout(done, duration_ms, value));
(async () => {
  const client = require("redis").createClient({socket: {path: "node-0.sock"}});
  client.on("error", () => {});
  await client.connect();
  const request = ["LOCK", "fare", "EX"];
  const result = process.argv[1] == "control" ? client.sendCommand(request)
                                              : client.multi().addCommand(request).exec();
  console.log("waiting");
  console.log(await result.then(() => "resolved", () => "rejected"));
  while (!client.isReady) {
    await sleep(50);
  }
  const runTransaction = async () => {
    await client.sendCommand(["SESSION.BEGIN"]).catch(() => {});
    await client.sendCommand(["LOCK.ATLEAST", "seat", "EX"]);
    await client.sendCommand(["UNLOCKALL"]);
    return "completed";
  };
  console.log(await Promise.race([runTransaction(), sleep(5000, "no reply")]));
  await sleep(60000);
})();
"""


def check_next_transaction():
    with harness.Cluster(2) as cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("fare", "EX")
        client = cluster.start_process(
            "client", "node", "-e", CLIENT_SOURCE,
            "control" if "--control" in sys.argv else "block",
            env={**os.environ, "NODE_PATH": "/usr/share/nodejs"}, stdout=subprocess.PIPE, text=True)
        assert client.stdout.readline() == "waiting\n", cluster.read_log("client")
        assert harness.wait_until(lambda: len(holder.execute("LOCK.QUERY", "fare")) == 2, 5)
        time.sleep(0.2)
        if "--kill" in sys.argv:
            assert cluster.connect(0).execute("CLIENT", "KILL", "PID", client.pid) == 1
        else:
            cluster.stop_node(0, signal.SIGKILL)
            cluster.start_node(0)
        assert client.stdout.readline() == "rejected\n", cluster.read_log("client")
        outcome = client.stdout.readline().strip()
        assert outcome, cluster.read_log("client")
        reply = holder.execute("LOCK", "seat", "EX", "TIMEOUT", 2000)
        return outcome != "completed" or not isinstance(reply, int), (
            "expected: the transaction completes, and node 1 gets the name;"
            f" actual: {outcome}; LOCK on node 1: {str(reply).split()[0]}")


harness.run_reproduction(check_next_transaction)

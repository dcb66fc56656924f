# case: DISK-44 --poll @race
# case: DISK-34 @race
"""`status` shows a running node as down while it refuses a reverted image.

With --poll, it runs for 30 s, and so also between two incarnations.
With --control, the image is not reverted.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until


def reproduce_fault():
    with Cluster(2) as cluster:
        image_path, client = cluster.directory / "disk.img", cluster.connect(0)
        snapshot = image_path.read_bytes()
        client.execute("DISK.UNGUARDED")
        assert client.execute("DISK.WRITE", 0, "sold") == "OK"
        time.sleep(3)
        if "--control" not in sys.argv:
            with image_path.open("r+b") as image:
                image.write(snapshot)
            client.send("DISK.READ", 0, 4)
            log_path = cluster.directory / "node-0.log"
            assert wait_until(lambda: "the join failed" in log_path.read_text(), 20)
            time.sleep(0.3)  # Between two attempts.
        output = cluster.run_operator_command("status").stdout
        deadline = time.monotonic() + (30 if "--poll" in sys.argv else 0)
        while time.monotonic() < deadline:
            output = cluster.run_operator_command("status").stdout
            if "did not answer" in output:
                return True, output
        assert cluster.nodes[0].poll() is None
        return "down" in output.split(), output


run_reproduction(reproduce_fault)

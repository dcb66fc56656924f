# case: DISK-18 @race
"""A restore that is interrupted before it replaces anything makes the service refuse the current
image.

strace delivers SIGINT to `restore` at its first rename, and suppresses that call. disk.state
already records the new image by then. The script needs strace.

--control: the signal comes at the earlier linkat call.
"""

import subprocess
import sys

from harness import BINARY, Cluster, run_reproduction, wait_until


def reproduce_bug():
    with Cluster(1) as cluster:
        backup = cluster.directory / "backup.img"
        assert cluster.run_operator_command("backup", backup).returncode == 0
        cluster.disk.terminate()
        cluster.disk.wait()
        pid_file = cluster.directory / "disk.pid"
        pid_file.unlink(missing_ok=True)
        system_calls = "linkat" if "--control" in sys.argv else "/^rename"
        result = subprocess.run(
            [
                "strace",
                "-o",
                "/dev/null",
                "-e",
                f"inject={system_calls}:error=EINTR:signal=INT:when=1",
                BINARY,
                "restore",
                backup,
                "--config",
                cluster.get_config_path("disk"),
            ]
        )
        assert result.returncode != 0, "restore was not interrupted"
        cluster.start_disk()
        assert wait_until(
            lambda: cluster.disk.poll() is not None or pid_file.exists(), 10
        ), cluster.read_log("disk")
        print(cluster.read_log("disk").splitlines()[-1])
        outcome = (
            "it does" if cluster.disk.poll() is None else f"exit status {cluster.disk.returncode}"
        )
        return (
            cluster.disk.poll() is not None,
            (
                "expected: the service starts on the previous or the restored image; actual:"
                f" {outcome}"
            ),
        )


run_reproduction(reproduce_bug)

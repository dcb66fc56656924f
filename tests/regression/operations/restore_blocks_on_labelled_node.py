# case: OPS-190 @race
# case: OPS-216 --missing-agent
"""After a restore without a newer record, a labelled node that has never moved blocks each grant.

Node 2 loses its state directory after the backup, and gets the label that the manual requires. The
image is lost and restored. The pending fence has the backup's hash without a label, so neither a
member nor node 2 can end it. --control takes the backup after the label.

--missing-agent: the backup follows the label, while node 2 is stopped. The host of `restore` has
the options file but not the agent's program, so the command drops the label from the hash.
"""

import sys

from harness import run_reproduction, wait_until
from host_fixture import HostCluster
from voters_fixture import IS_CONTROL

IS_AGENT_CASE = "--missing-agent" in sys.argv


def reproduce_bug():
    with HostCluster() as cluster:
        backup_file, agent_file = cluster.directory / "backup.img", cluster.directory / "agent"
        is_backup_first = not IS_CONTROL and not IS_AGENT_CASE
        cluster.start_hosts()
        if is_backup_first:
            cluster.run_checked_command("backup", backup_file)
        cluster.stop_process("node-2")
        for state_file in (cluster.directory / "db2").iterdir():
            state_file.unlink()
        cluster.write_options(2, 2, has_label=True)
        cluster.start_process("node-2")
        cluster.wait_until_serving()
        cluster.stop_process("node-2")
        if not is_backup_first:
            cluster.run_checked_command("backup", backup_file)
        for name in ("node-0", "node-1", "disk"):
            cluster.stop_process(name)
        (cluster.directory / "disk.img").unlink()
        if IS_AGENT_CASE and not IS_CONTROL:
            agent_file = agent_file.rename(cluster.directory / "uninstalled-agent")
        cluster.run_checked_command("restore", backup_file, "--highest-token", 0)
        agent_file.rename(cluster.directory / "agent")
        for name in ("disk", *cluster.node_names):
            cluster.start_process(name)
        is_healthy = wait_until(cluster.is_healthy, 30 if IS_AGENT_CASE else 5)
        is_granted = cluster.acquire_seat(0, 10000 if is_healthy else 100)[1]
        return not (is_healthy and is_granted), (
            f"{is_granted=}; problems: {cluster.list_problems()}")


run_reproduction(reproduce_bug)

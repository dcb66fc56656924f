"""Runs the commands of docs/guide/voters.md as they are printed, on a loop device."""

import contextlib
import json
import os
import stat

from support.prepared_load import Transaction, list_global_ids, prepare_transaction, run_checked
from support.runbook_hosts import RunbookHosts, read_runbooks
from support.voter_cluster import attach_loop_device
from support.waiting import wait_until

PAGE = "voters.md"


class SanHosts(RunbookHosts):
    """The agent always succeeds, and the LUN is the block device `device`."""

    def __init__(self, stack, device):
        super().__init__(stack, ("db0", "db1", "db2", "v0", "v1", "v2", "v3"))
        self.voter_hosts = {0: "v0", 1: "v1", 2: "v2"}
        self.active_hosts = [*self.node_hosts.values(), *self.voter_hosts.values()]
        self.titles = set(read_runbooks(PAGE))
        for name in self.node_hosts.values():
            os.mknod(self.get_path(name, "/run/lun"), stat.S_IFBLK, os.stat(device).st_rdev)
            self.get_path(name, "/run/lun").chmod(0o666)
        self.run_script("db0", "mkdir /etc/interlock; touch /etc/interlock/node-{0,1,2}.fence")

    def run_script(self, host_name, script):
        return super().run_script(host_name, script.replace(
            "/dev/mapper/interlock", "/run/lun").replace("fence_scsi", "/usr/bin/true"))

    def run_procedure(self, title):
        self.run_section(title, PAGE)
        self.titles.remove(title)

    def wait_for_status(self, condition):
        wait_until(lambda: condition(json.loads(
            self.run_script("db0", "interlock status --json || true"))), "the status is expected")


def test_every_procedure_keeps_a_prepared_transaction(tmp_path):
    with attach_loop_device(tmp_path / "lun") as device, contextlib.ExitStack() as stack:
        hosts = SanHosts(stack, device)
        hosts.run_procedure("Install with a SAN")
        hosts.wait_for_status(lambda status: status["is_healthy"])
        with hosts.connect(1) as holder:
            prepare_transaction(holder, Transaction("xa", ["row"]))
            run_checked(holder, "TXN.END", "ORPHAN")
            lock_id = holder.acquire_lock("held", "EX")
            hosts.run_procedure("Restart or upgrade the voters")

            for name in hosts.voter_hosts.values():
                hosts.kill_services(name)
            for name in ("v0", "v1"):
                hosts.run_script(name, "systemctl start interlock-voter@$ID")
            hosts.run_procedure("If two voters are down")

            hosts.active_hosts.append("v3")
            hosts.run_section("Prepare a new host")
            hosts.voter_hosts[2] = "v3"
            hosts.run_procedure("Replace a voter")
            token = int(holder.run_command("LOCK.TOKEN", lock_id))
        hosts.run_procedure("Recover from the loss of two state files")
        # A fenced node with an agent rejoins only once its clients, as this process, have ended.
        for name in hosts.node_hosts.values():
            hosts.run_script(name, "rm -f /var/lib/interlock/*.processes")
        hosts.wait_for_status(lambda status: status["is_healthy"] and status["epoch"] > 10_000)
        with hosts.connect(2) as client:
            assert list_global_ids(client) == ["xa"]
            assert int(client.run_command("LOCK.TOKEN", client.acquire_lock("held", "EX"))) > token
        assert hosts.titles == set()

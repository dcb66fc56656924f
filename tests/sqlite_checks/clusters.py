"""The clusters of the checks: on an image file, or on the Ceph that INTERLOCK_CEPH_CONFIG names."""

import contextlib
import os
import uuid

from support.fault_cluster import FAULT_TIMING, create_fault_cluster
from support.sqlite_fixtures import set_disk_size
from support.voter_cluster import VoterCluster


class RbdCheckCluster(VoterCluster):
    """Voter 0 takes the faults that are meant for the disk service."""

    def __init__(self, node_count, settings, ceph_config_file):
        super().__init__(node_count, settings, disk_table=(
            f'[disk]\nbackend = "rbd"\nrbd_pool = "interlock"\nrbd_image = "{uuid.uuid4().hex}"\n'
            f'ceph_config_file = "{ceph_config_file}"\n'))

    def start_disk(self, prefix=()):
        if self.voters:
            self.start_voter(0)
            self.wait_for_redundancy()
        else:
            super().start_disk(prefix)
        self.disk = self.voters[0]


@contextlib.contextmanager
def create_check_cluster(node_count, settings=FAULT_TIMING, disk_size=None):
    """Yields a cluster that has not started."""
    ceph_config_file = os.environ.get("INTERLOCK_CEPH_CONFIG")
    with (contextlib.closing(RbdCheckCluster(node_count, settings, ceph_config_file))
          if ceph_config_file else create_fault_cluster(node_count, settings)) as cluster:
        if disk_size:
            set_disk_size(cluster, disk_size)
        yield cluster

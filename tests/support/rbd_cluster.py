"""A real Ceph on loopback, and clusters with three voters that store their data in it."""

import contextlib
import uuid

import pytest
from local_ceph import start_ceph_cluster

from support.fault_cluster import FAULT_TIMING
from support.voter_cluster import create_voter_cluster


@pytest.fixture(name="ceph", scope="module")
def provide_ceph():
    with start_ceph_cluster() as ceph:
        yield ceph


def create_rbd_cluster(ceph, node_count, settings=FAULT_TIMING):
    """Returns a context manager for a VoterCluster that has not started, with a new image name."""
    return create_voter_cluster(node_count, settings,
                                disk_table=ceph.format_disk_table(uuid.uuid4().hex))


@contextlib.contextmanager
def start_rbd_cluster(*arguments):
    with create_rbd_cluster(*arguments) as cluster:
        yield cluster.start()

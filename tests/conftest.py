"""Fixtures of the multi-process tests. INTERLOCK_BINARY names the program under test."""

import contextlib
import resource

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import TOLERANT_TIMING, Cluster  # noqa: E402
from support.waiting import wait_until  # noqa: E402

pytest_plugins = ["support.known_issues", "support.regression_scripts",
                  "test_scheduler.pytest_plugin"]


def pytest_configure():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@pytest.fixture
def create_cluster():
    """Returns a function that takes Cluster's arguments. Call start() on its result."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            contextlib.closing(Cluster(*arguments, **options)))


@pytest.fixture(scope="module")
def shared_cluster():
    with contextlib.closing(Cluster(3, TOLERANT_TIMING)) as cluster:
        yield cluster.start()


@pytest.fixture
def cluster(shared_cluster):
    """Three running nodes that a module's tests share, so it is not for tests that inject faults.

    After each test it closes the test's connections, and checks that nothing has leaked.
    """
    yield shared_cluster
    shared_cluster.close_clients()

    def is_idle(node_id):
        info = shared_cluster.get_info(node_id)
        counts = [info["lock_count"], info["transaction_count"], info["connected_clients"]]
        return counts == [0, 0, 1]

    wait_until(lambda: all(map(is_idle, shared_cluster.nodes)),
               "no node has a lock, a transaction or a client")


@pytest.fixture
def name(request):
    """A resource name that no other test uses, so that no value block is inherited."""
    return request.node.name

# case: LOCK-4
"""A PW range lock from `acquire_all` recalls no CR delegation, which then returns a stale value.

Trigger: a name has a valid value block, and is hot in CR on node 1, which gets a delegation. A
process on node 0 takes a range of it in PW with `acquire_all`, and ends with `invalidate_value` and
`acknowledge`. Node 1 then takes a new CR lock.

Expected: a range lock "invalidates [the value] as a plain lock in its mode does", and "a stale
value is never returned as valid". So the new lock reads an invalid value.

`--control` takes the same locks with `acquire` and `acquire_range`.
"""

import sys

import harness
from client_program import LibraryClient
from ranges_fixture import find_name

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  const std::string name = arguments[2];
  const KeyRange range = make_integer_range(3, 7);
  report_step("attached");
  Transaction transaction = require_value(node.begin_transaction());
  if (arguments[3][0] == '1') {
    require_value(transaction.acquire("a-row", Mode::EX));
    require_value(transaction.acquire_range(name, range, Mode::PW));
  } else {
    const LockSpecification specifications[]{{"@2/a-row", Mode::EX}, {name, Mode::PW, &range}};
    LockId locks[2];
    require_ok(transaction.acquire_all(specifications, locks));
  }
  require_ok(transaction.end({.acknowledge = true, .invalidate_value = true}));
  report_step("invalidated");
}
"""


def read_value(client, name):
    lock_id = client.acquire_lock(name, "CR")
    value = client.execute("VALUE.GET", lock_id)
    assert client.execute("UNLOCK", lock_id) == "OK"
    return value


def reproduce():
    with harness.Cluster(3) as cluster:
        reader, writer = cluster.connect(1), cluster.connect(2)
        name = find_name(reader, 2)
        program = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock", name,
                                int("--control" in sys.argv))
        program.read_step()
        lock_id = writer.acquire_lock(name, "EX")
        assert writer.execute("VALUE.SET", lock_id, "version 1") == "OK"
        assert writer.execute("CONVERT", lock_id, "NL") == "OK"
        assert all(read_value(reader, name) == "version 1" for _ in range(100))

        program.run_next_step()
        values = [read_value(client, name) for client in (writer, reader)]
        return values != [None, None], f"the master's node and node 1 read {values}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)

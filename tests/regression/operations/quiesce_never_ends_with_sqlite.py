# case: OPS-101
"""`quiesce` never succeeds on a node with an open, idle SQLite connection.

The connection has no transaction, but keeps NL locks. Expected: `quiesce` exits with 0, so that
the upgrade procedure can go on. Instead it waits for all of --wait, as the unit's ExecStop does,
while each statement gets SQLITE_BUSY. With --control, the connection is closed first.
"""

import sqlite3

from harness import BUILD_DIRECTORY, run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def reproduce():
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(BUILD_DIRECTORY / "lib/libinterlock_sqlite.so"))
    with ReleaseCluster(3) as cluster:
        cluster.wait_until_serving()
        connection = sqlite3.connect(
            f"file:tickets?vfs=interlock&socket={cluster.get_socket_path(2)}", uri=True,
            isolation_level=None, timeout=1)
        connection.execute("CREATE TABLE seat(id INTEGER PRIMARY KEY)")
        connection.execute("INSERT INTO seat VALUES (1)")
        if IS_CONTROL:
            connection.close()
        result = cluster.run_operator_command("quiesce", 2, "--wait", 10_000)
        if result.returncode != 0:
            print(cluster.run_operator_command("locks", "--node", 2).stdout)
            try:
                connection.execute("SELECT * FROM seat")
            except sqlite3.Error as error:
                print(f"a query gets: {error}")
        return result.returncode != 0, (
            f"quiesce exits with {result.returncode}: {result.stdout.strip()}")


run_reproduction(reproduce)

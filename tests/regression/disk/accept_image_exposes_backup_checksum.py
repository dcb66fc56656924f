# case: DISK-13
"""accept-image on a backup file with a larger disk.size turns the backup's trailer into user data.

SQLite then takes those bytes for another application's data, and no database can grow beyond the
old disk size.

--control: `restore` installs the same backup.
"""

import shutil
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends

OLD_SIZE = 16 << 20
ROW_COUNT = 200
BODY_SIZE = 200_000


def reproduce_bug():
    with open_backends(node_count=1, disk_size="16MiB") as (_, backend):
        cluster = backend.cluster
        backend.open_connection().execute("CREATE TABLE tickets(body)")
        backup_path = cluster.directory / "backup.img"
        assert cluster.run_operator_command("backup", backup_path).returncode == 0
        for process in (cluster.nodes[0], cluster.disk):
            process.terminate()
            process.wait()
        for path in cluster.directory.glob("config-*.toml"):
            path.write_text(path.read_text().replace("16MiB", "256MiB"))
        is_accepted = False
        if "--control" not in sys.argv:
            shutil.copyfile(backup_path, cluster.directory / "disk.img")
            is_accepted = cluster.run_operator_command("accept-image").returncode == 0
        if not is_accepted:
            assert cluster.run_operator_command("restore", backup_path).returncode == 0
        cluster.start_disk()
        cluster.start_node(0)
        cluster.wait_until_healthy()

        new_bytes = cluster.connect(0).execute("DISK.READ", OLD_SIZE, 4096)
        assert len(new_bytes) == 4096, new_bytes
        nonzero_count = 4096 - new_bytes.count("\0")
        connection, row_count, result_code = backend.open_connection(), 0, "SQLITE_OK"
        try:
            while row_count < ROW_COUNT:
                connection.execute("INSERT INTO tickets VALUES (zeroblob(?))", (BODY_SIZE,))
                row_count += 1
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
    expected, actual = (0, ROW_COUNT, "SQLITE_OK"), (nonzero_count, row_count, result_code)
    return (
        actual != expected,
        f"(nonzero unwritten bytes, inserted rows, result): expected {expected}, actual {actual}",
    )


run_reproduction(reproduce_bug)

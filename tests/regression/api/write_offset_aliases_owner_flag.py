# case: API-106
# case: API-106 --sqlite
"""A write at an offset with bit 59, far outside the disk, is confirmed and lands at a low offset.

Expected: it is refused, like every other offset outside the disk, and changes nothing.

--sqlite writes on a disk that the SQLite extension owns, which must refuse every such write.
--control uses bit 58.
"""

import sys

import harness
import sqlite_fixture

OFFSET_BIT = 1 << (58 if "--control" in sys.argv else 59)


def check_plain_disk():
    with harness.Cluster(2) as cluster:
        holder, writer = cluster.connect(0), cluster.connect(1)
        holder.acquire_lock("seat/1", "EX")
        assert holder.execute("DISK.WRITE", 4096, "sold", "seat/1") == "OK"
        writer.acquire_lock("seat/2", "EX")
        reply = writer.execute("DISK.WRITE", OFFSET_BIT + 4096, "free", "seat/2")
        stored_text = holder.execute("DISK.READ", 4096, 4)
        return reply == "OK" or stored_text != "sold", (
            f"expected: ERR, and 'sold' at offset 4096; actual: {reply!r}, and {stored_text!r}")


def check_sqlite_disk():
    sqlite_fixture.load_extension()
    with sqlite_fixture.create_cluster(2) as cluster:
        connection = sqlite_fixture.open_database(sqlite_fixture.get_uri(cluster, 0, "tickets"))
        connection.executescript("CREATE TABLE ticket(id); INSERT INTO ticket VALUES (1)")
        connection.close()
        writer = cluster.connect(1)
        writer.acquire_lock("block", "EX")
        assert writer.execute("DISK.WRITE", 4096, "free", "block").startswith("ERR")
        reply = writer.execute("DISK.WRITE", OFFSET_BIT + 4096, b"\xff" * (1 << 20), "block")
        uri = sqlite_fixture.get_uri(cluster, 1, "tickets")
        rows = sqlite_fixture.get_result_code(sqlite_fixture.open_database, uri)
        if rows == "SQLITE_OK":
            connection = sqlite_fixture.open_database(uri)
            rows = sqlite_fixture.query_rows(connection, "SELECT id FROM ticket")
        return reply == "OK" or rows != [(1,)], (
            f"expected: ERR, and the row; actual: {reply!r}, and {rows}")


harness.run_reproduction(check_sqlite_disk if "--sqlite" in sys.argv else check_plain_disk)

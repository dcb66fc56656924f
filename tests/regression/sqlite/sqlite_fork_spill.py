# case: SQL-14
"""A forked child that closes an inherited SQLite connection must not change what its parent
commits.

The parent updates 20 MB in one transaction and forks. The child closes the connection, as an
interpreter does at its exit. The parent then commits. --control makes the child exit without
closing. --stock uses a local file instead, for comparison.
"""

import subprocess
import sys

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

CLIENT_SOURCE = r"""
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static int print_value(void* context, int column_count, char** values, char** names) {
  return !printf(" %s", values[0]);
}

int main(int argument_count, char** arguments) {
  const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
  sqlite3 *loader, *writer, *reader;
  sqlite3_open(":memory:", &loader);
  sqlite3_enable_load_extension(loader, 1);
  if (sqlite3_load_extension(loader, arguments[1], NULL, NULL) ||
      sqlite3_open_v2(arguments[2], &writer, flags, NULL) ||
      sqlite3_exec(writer,
                   "CREATE TABLE seats(is_sold, filler);"
                   "WITH ids(id) AS (VALUES(1) UNION ALL SELECT id + 1 FROM ids WHERE id < 5000)"
                   "INSERT INTO seats SELECT 0, zeroblob(3900) FROM ids;"
                   "BEGIN; UPDATE seats SET is_sold = 1",
                   NULL, NULL, NULL))
    return 2;
  if (fork() == 0) {
    if (atoi(arguments[3]))
      sqlite3_close(writer);
    _Exit(0);
  }
  wait(NULL);
  printf("%d", sqlite3_exec(writer, "COMMIT", NULL, NULL, NULL));
  sqlite3_open_v2(arguments[2], &reader, flags, NULL);
  return sqlite3_exec(reader, "SELECT sum(is_sold) FROM seats", print_value, NULL, NULL) ? 2 : 0;
}
"""


def commit_after_fork():
    with Cluster(1) as cluster:
        program = cluster.directory / "client"
        subprocess.run(
            ["cc", "-x", "c", "-", "-lsqlite3", "-o", program],
            input=CLIENT_SOURCE.encode(),
            check=True,
        )
        uri = f"file:tickets?vfs=interlock&socket={cluster.directory}/node-0.sock"
        command = [
            program,
            BUILD_DIRECTORY / "lib/libinterlock_sqlite",
            cluster.directory / "local.db" if "--stock" in sys.argv else uri,
            str(int("--control" not in sys.argv)),
        ]
        commit_code, sold_count = map(int, subprocess.check_output(command, timeout=100).split())
        return (
            sold_count != (5000 if commit_code == 0 else 0),
            (
                "expected: COMMIT returns 0 with 5000 rows updated, or fails with none; "
                f"actual: commit_code={commit_code} updated_count={sold_count}"
            ),
        )


run_reproduction(commit_after_fork)

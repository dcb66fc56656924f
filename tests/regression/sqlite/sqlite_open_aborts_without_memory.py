# case: SQL-191
"""sqlite3_open_v2() of a shared database aborts a process that runs out of memory.

The program's malloc() fails from its Nth call on, as when another thread takes the rest of the
memory. The call must return a result code for every N. If the memory ends in SQLite's read of the
header, report_failure() calls refuse_statements() before SQLite has sent the connection's handle,
and that throws inside a noexcept function.

--control: the database is a local file of stock SQLite.
"""

import subprocess
import sys

from harness import compile_program, run_reproduction
from sqlite_fixture import EXTENSION_PATH, create_cluster, get_uri, load_extension, open_database

SOURCE = r"""
#include <sqlite3.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

extern void* __libc_malloc(size_t size);
static __thread long remaining_count = -1;

void* malloc(size_t size) {
  if (remaining_count == 0) return NULL;
  remaining_count -= remaining_count > 0;
  return __libc_malloc(size);
}

int main(int argument_count, char** arguments) {
  const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_URI;
  sqlite3* connection;
  if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
      sqlite3_load_extension(connection, arguments[1], NULL, NULL)) {
    return 2;
  }
  for (int allocation_count = 0, status = 1; status != 0; ++allocation_count) {
    if (fork() == 0) {
      // This also allocates the thread-local data of the libraries.
      if (sqlite3_open_v2(arguments[2], &connection, flags, NULL) ||
          sqlite3_exec(connection, "SELECT * FROM seat", NULL, NULL, NULL)) {
        _exit(2);
      }
      remaining_count = allocation_count;
      _exit(sqlite3_open_v2(arguments[2], &connection, flags, NULL) != SQLITE_OK);
    }
    wait(&status);
    if (WIFSIGNALED(status)) {
      printf("signal %d with allocation_count=%d", WTERMSIG(status), allocation_count);
      return 1;
    }
    if (WEXITSTATUS(status) > 1) return 2;
  }
}
"""


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=1, disk_size="16MiB") as cluster:
        program = compile_program(cluster.directory / "client", SOURCE, "-Wl,--no-as-needed",
                                  "-lsqlite3", language="c")
        uri = get_uri(cluster, 0, "tickets")
        if "--control" in sys.argv:
            uri = f"file:{cluster.directory}/tickets.db"
        open_database(uri).execute("CREATE TABLE seat(owner)")
        result = subprocess.run([program, EXTENSION_PATH, uri], capture_output=True, text=True,
                                timeout=120)
    assert result.returncode != 2, result.stderr
    return result.returncode != 0, f"expected: no signal; actual: {result.stdout or 'none'}"


run_reproduction(reproduce_fault)

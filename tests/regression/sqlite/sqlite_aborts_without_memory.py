# case: SQL-191
# case: SQL-191 --concurrent
"""The SQLite extension aborts a process that has run out of memory.

A program with RLIMIT_DATA has allocated all the memory that it may have. It then steps a query
that it has prepared and run before. The step must return a result code, as on stock SQLite, and
after the program has freed that memory, a new connection must work. The extension's error handler
allocates inside a noexcept function, so the process gets SIGABRT.

--concurrent: the URI has concurrent=1.
--control: the database is a local file of stock SQLite.
"""

import subprocess
import sys

from harness import compile_program, run_reproduction
from sqlite_fixture import EXTENSION_PATH, create_cluster, get_uri

SOURCE = r"""
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

static void* allocate_all_memory(void) {
  void* list = NULL;
  for (size_t size = 1 << 20; size >= sizeof(list); size = size > 2048 ? size / 2 : size - 8) {
    for (void** block; (block = malloc(size)) != NULL; list = block) *block = list;
  }
  return list;
}

int main(int argument_count, char** arguments) {
  const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
  const char* const sql = "SELECT count(*) FROM seat";
  sqlite3* connection;
  sqlite3_stmt* query;
  if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
      sqlite3_load_extension(connection, arguments[1], NULL, NULL) ||
      sqlite3_open_v2(arguments[2], &connection, flags, NULL) ||
      sqlite3_exec(connection, "CREATE TABLE seat(owner)", NULL, NULL, NULL) ||
      sqlite3_prepare_v2(connection, sql, -1, &query, NULL) || sqlite3_step(query) != SQLITE_ROW ||
      sqlite3_reset(query) || setrlimit(RLIMIT_DATA, &(struct rlimit){64 << 20, 64 << 20})) {
    return 2;
  }
  void** list = allocate_all_memory();
  const int code = sqlite3_step(query);
  for (void** next; list != NULL; list = next) {
    next = *list;
    free(list);
  }
  sqlite3_finalize(query);
  sqlite3_close(connection);
  printf("the step returned %d", code);
  return sqlite3_open_v2(arguments[2], &connection, flags, NULL) ||
         sqlite3_exec(connection, sql, NULL, NULL, NULL);
}
"""


def reproduce_fault():
    with create_cluster(node_count=1, disk_size="16MiB") as cluster:
        program = compile_program(cluster.directory / "client", SOURCE, "-Wl,--no-as-needed",
                                  "-lsqlite3", language="c")
        uri = get_uri(cluster, 0, "tickets", "&concurrent=1" * ("--concurrent" in sys.argv))
        if "--control" in sys.argv:
            uri = f"file:{cluster.directory}/tickets.db"
        result = subprocess.run([program, EXTENSION_PATH, uri], capture_output=True, text=True,
                                timeout=60)
    assert result.returncode != 2, result.stderr
    output = " ".join((result.stdout + result.stderr).split())
    return result.returncode != 0, f"expected: exit status 0; actual: {result.returncode}, {output}"


run_reproduction(reproduce_fault)

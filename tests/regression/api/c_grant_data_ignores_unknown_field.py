# case: API-111
"""The C API neither refuses nor zeroes an unknown field of interlock_grant_data.

The struct has 8 more bytes than the library knows, as with a later header, and they are not zero.
Expected, as for every other struct: the call is refused, or the field is zeroed as an output.

--control passes the unknown field in interlock_request_options.
"""

import subprocess
import sys

import harness

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  const bool is_control = argument_count > 2;
  struct { interlock_grant_data known; uint64_t unknown; } data = {{sizeof data}, !is_control};
  struct { interlock_request_options known; uint64_t unknown; } options =
      {{.size = sizeof options, .grant_data = &data.known}, is_control};
  interlock_node* node;
  interlock_lock* lock;
  if (interlock_node_attach(arguments[1], &node) != INTERLOCK_OK) {
    return 2;
  }
  const interlock_status status =
      interlock_node_acquire(node, "row", 3, INTERLOCK_PR, &options.known, NULL, NULL, &lock);
  printf("%s %d\n", interlock_get_status_name(status), (int)data.unknown);
  return 0;
}
"""


def check_unknown_field():
    with harness.Cluster(1) as cluster:
        program = harness.compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c")
        status, field = subprocess.check_output(
            [program, cluster.directory / "node-0.sock", *sys.argv[1:]], text=True).split()
        return status == "ok" and field != "0", (
            f"expected: invalid_argument or a zeroed field; actual: status={status} field={field}")


harness.run_reproduction(check_unknown_field)

# case: API-30
"""An embedded node must not depend on the host application's global C++ locale.

A C++ application calls std::locale::global(std::locale("")) and opens a node. The script compiles
each locale with localedef into its own directory (Debian package: locales). --control uses only
en_US.
"""

import os
import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction

APPLICATION_SOURCE = r"""
#include <interlock/interlock.h>
#include <cstdio>
#include <locale>

int main(int, char** arguments) {
  std::locale::global(std::locale(""));
  interlock_node* node;
  const interlock_status status = interlock_node_open(arguments[1], 0, nullptr, &node);
  std::printf("%s %s\n", interlock_get_status_name(status),
              status ? interlock_get_last_error() : "");
  interlock_node_destroy(node);
}
"""


def open_node_in_locales():
    locale_names = ["en_US"] if "--control" in sys.argv else ["en_US", "de_DE", "fr_FR", "id_ID"]
    with Cluster(1, embedded_ids=[0]) as cluster:
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE)
        outcomes = {}
        for name in locale_names:
            subprocess.run(
                ["localedef", "-i", name, "-f", "UTF-8", cluster.directory / f"{name}.UTF-8"],
                check=True,
            )
            output = subprocess.run(
                [program, cluster.get_config_path(0)],
                capture_output=True,
                text=True,
                check=True,
                timeout=60,
                env={**os.environ, "LOCPATH": str(cluster.directory), "LC_ALL": f"{name}.UTF-8"},
            )
            print(name, output.stdout, output.stderr[-700:])
            outcomes[name] = output.stdout.split()[0]
        return (
            set(outcomes.values()) != {"ok"},
            f"expected: open returns ok in every locale; actual: {outcomes}",
        )


run_reproduction(open_node_in_locales)

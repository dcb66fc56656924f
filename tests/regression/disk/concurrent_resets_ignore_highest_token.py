# case: DISK-174 @manual
"""Concurrent `reset-voters` commands all exit with 0, although only one record is stored.

The nodes are stopped, and three commands run at once with different values of --highest-token.
Each only waits until the voters vote, whichever record they have. So a token can be below the value
of a command that has succeeded. --control runs the commands one after the other.
"""

import random
import subprocess

from field_fixture import (BINARY, IS_CONTROL, connect_client, create_voters, erase_voter_states,
                           execute_checked, start_nodes, stop_nodes)
from harness import run_reproduction

ROUND_COUNT = 25
TOKEN_STEP = 30_000 << 37  # More epochs than a reset skips.


def read_new_token(cluster):
    client = connect_client(cluster, 0)
    token = int(execute_checked(client, "LOCK.TOKEN", client.acquire_lock("seat", "EX")))
    client.close()
    return token


def reproduce_bug():
    with create_voters(2) as cluster:
        cluster.start()
        token = read_new_token(cluster)
        for round_index in range(ROUND_COUNT):
            stop_nodes(cluster)
            erase_voter_states(cluster)
            processes = {}
            for step_count in random.sample(range(3), 3):
                highest_token = token + step_count * TOKEN_STEP
                processes[highest_token] = subprocess.Popen(
                    [BINARY, "reset-voters", "--highest-token", str(highest_token), "--config",
                     cluster.config_file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                if IS_CONTROL:
                    processes[highest_token].wait()
            accepted_tokens = [value for value, process in processes.items() if process.wait() == 0]
            if not accepted_tokens:
                continue
            start_nodes(cluster)
            token = read_new_token(cluster)
            if token <= max(accepted_tokens):
                return True, (f"round {round_index}: token {token} after exit status 0 with "
                              f"--highest-token {max(accepted_tokens)}")
        return False, f"each token exceeded the accepted values in {ROUND_COUNT} rounds"


run_reproduction(reproduce_bug)

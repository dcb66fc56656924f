# case: OPS-108
"""InterlockNearLimit compares the locks of all lockspaces with the limit of `default`.

The lockspace `sales` uses 1,500 of its 1,000,000 locks, and `default` none of its 1,000. promtool
evaluates the shipped rules on the node's real samples. Expected: no alert. With --control, `sales`
has 100 locks.
"""

import json
import subprocess

from harness import REPOSITORY, run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def reproduce():
    lock_count = 100 if IS_CONTROL else 1500
    with ReleaseCluster(1, extra_config="[limits]\nmax_lock_count = 1000\n") as cluster:
        result = cluster.run_operator_command("lockspace", "create", "sales", "--users", "all")
        assert result.returncode == 0, result
        client = cluster.connect(0)
        assert client.execute("SELECT", "sales") == "OK"
        for index in range(lock_count):
            client.acquire_lock(f"seat/{index}", "EX")
        test_path = cluster.directory / "alert_test.yml"
        test_path.write_text(json.dumps({
            "rule_files": [str(REPOSITORY / "deploy/prometheus/alerts.yml")],
            "tests": [{
                "interval": "1m",
                "input_series": [{"series": name, "values": f"{value:f}+0x15"}
                                 for name, value in cluster.get_metrics(0).items()],
                "alert_rule_test": [{"eval_time": "10m", "alertname": "InterlockNearLimit"}]}]}))
        result = subprocess.run(["promtool", "test", "rules", test_path], capture_output=True,
                                text=True)
        is_firing = "alertname: InterlockNearLimit" in result.stdout + result.stderr
        assert is_firing or result.returncode == 0, result
        return is_firing, f"is_firing={is_firing} with {lock_count} locks in `sales`"


run_reproduction(reproduce)

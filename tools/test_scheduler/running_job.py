"""The process of a job, with its log and measurements."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from .cpu_accounting import ProcessTable, Sample, compute_usage, read_steal_s
from .jobs import Job
from .profile import Profile


class RunningJob:
    def __init__(self, job: Job, cpu_ids: list[int], log_path: Path) -> None:
        self.job = job
        self.log_path = log_path
        self._cpu_ids = cpu_ids
        self._directory = tempfile.TemporaryDirectory(prefix="pytest-", ignore_cleanup_errors=True)
        self._report_path = Path(self._directory.name, "report")
        self._report_path.touch()
        command = ["taskset", "--cpu-list", ",".join(map(str, cpu_ids)), *job.command]
        if job.is_pytest:
            selection_path = Path(self._directory.name, "selection")
            selection_path.write_text("\n".join(job.test_ids))
            command += [f"--select-from={selection_path}", f"--report-to={self._report_path}",
                        f"--basetemp={self._directory.name}/tmp"]
        self._start_steal_s = read_steal_s(cpu_ids)
        self._samples = [Sample(time.monotonic(), 0)]
        with log_path.open("wb") as log:
            self._process = subprocess.Popen(
                command, cwd=job.directory, env=os.environ | job.environment,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def add_sample(self, table: ProcessTable) -> None:
        self._samples.append(Sample(time.monotonic(), table.get_tree_cpu_s(self._process.pid)))

    def has_exited(self) -> bool:
        return bool(os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))

    def finish(self) -> tuple[Profile, str | None]:
        """Reaps the process. Returns its tests' usage, and the description of a failure."""
        _, wait_status, usage = os.wait4(self._process.pid, 0)
        self._process.returncode = os.waitstatus_to_exitcode(wait_status)
        start_time, end_time = self._samples[0].time, time.monotonic()
        self._samples.append(Sample(end_time, usage.ru_utime + usage.ru_stime))
        records = (map(json.loads, self._report_path.read_text().splitlines())
                   if self.job.is_pytest else [(self.job.test_ids[0], start_time, end_time)])
        profile = {(self.job.suite_name, test_id): compute_usage(self._samples, *times)
                   for test_id, *times in records}
        self._directory.cleanup()
        missing_ids = [test_id for test_id in self.job.test_ids
                       if (self.job.suite_name, test_id) not in profile]
        if self._process.returncode == 0 and not missing_ids:
            return profile, None
        steal_s = read_steal_s(self._cpu_ids) - self._start_steal_s
        return profile, (
            f"exit_status={self._process.returncode} cpu_ids={self._cpu_ids} "
            f"is_shared={self.job.is_shared()} duration_s={end_time - start_time:.0f} "
            f"cpu_steal={steal_s / (end_time - start_time):.1%} tests_not_run={missing_ids}")

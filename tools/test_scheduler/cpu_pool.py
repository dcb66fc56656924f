"""Decides which job starts next, and on which CPUs. No I/O."""

import dataclasses

from .jobs import Job
from .profile import GROUP_SIZE


@dataclasses.dataclass(eq=False)
class Group:
    cpu_ids: list[int]
    jobs: list[Job] = dataclasses.field(default_factory=list)

    def has_capacity(self, job: Job) -> bool:
        jobs = [*self.jobs, job]
        return not self.jobs or (all(member.is_shared() for member in jobs) and
                                 sum(member.cpu_demand for member in jobs) <= len(self.cpu_ids))


class CpuPool:
    """Invariant: a group runs one job, or shared jobs whose demands sum to at most its CPUs.

    The groups are divided between shared and exclusive jobs in proportion to their work, so that
    both kinds end at about the same time. Each kind starts longest first.
    """

    def __init__(self, cpu_ids: list[int], jobs: list[Job]) -> None:
        group_count = max(1, len(cpu_ids) // GROUP_SIZE)
        self._groups = [Group(cpu_ids[index * len(cpu_ids) // group_count:
                                      (index + 1) * len(cpu_ids) // group_count])
                        for index in range(group_count)]
        jobs = sorted(jobs, key=lambda job: -job.duration_s)
        self._shared_jobs = [job for job in jobs if job.is_shared()]
        # Jobs that need two groups go first, since smaller ones would never leave two free.
        self._exclusive_jobs = sorted((job for job in jobs if not job.is_shared()),
                                      key=lambda job: -job.cpu_demand)
        shared_work, total_work = (sum(job.duration_s * job.cpu_demand for job in selection)
                                   for selection in (self._shared_jobs, jobs))
        self._shared_group_count = round(group_count * shared_work / max(total_work, 1))

    def allocate_job(self) -> tuple[Job, list[int]] | None:
        """Returns a job that can start now, with its CPUs."""
        return self._allocate_exclusive_job() or self._allocate_shared_job()

    def release_job(self, job: Job) -> None:
        for group in self._groups:
            if job in group.jobs:
                group.jobs.remove(job)

    def _allocate_exclusive_job(self) -> tuple[Job, list[int]] | None:
        if not self._exclusive_jobs:
            return None
        job = self._exclusive_jobs[0]
        group_count = min(int(job.cpu_demand) // GROUP_SIZE, len(self._groups))
        candidates = self._groups[self._shared_group_count if self._shared_jobs else 0:]
        groups = [group for group in reversed(candidates) if not group.jobs][:group_count]
        if len(groups) < group_count:
            return None
        for group in groups:
            group.jobs.append(job)
        return self._exclusive_jobs.pop(0), [cpu for group in groups for cpu in group.cpu_ids]

    def _allocate_shared_job(self) -> tuple[Job, list[int]] | None:
        if not self._shared_jobs:
            return None
        job = self._shared_jobs[0]
        group_count = len(self._groups)
        if self._exclusive_jobs:
            # Jobs that need two groups would leave an odd one idle.
            groups_per_job = min(int(self._exclusive_jobs[0].cpu_demand) // GROUP_SIZE, group_count)
            group_count = (self._shared_group_count +
                           (group_count - self._shared_group_count) % groups_per_job)
        candidates = self._groups[:group_count]
        groups = [group for group in candidates if group.has_capacity(job)]
        if not groups:
            return None
        group = min(groups, key=lambda group: len(group.jobs))
        group.jobs.append(job)
        return self._shared_jobs.pop(0), group.cpu_ids

"""Gives each job cores of its own."""

from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from suite.job import Job


def run_in_lanes(
    jobs: list[Job], cores: list[int], run: Callable[[Job, list[int]], object]
) -> None:
    """Starts the widest jobs first, and otherwise keeps their order.

    The cores that a job frees then always fit the next, and narrow jobs fill the end.
    A job that asks for more cores than there are gets them all.
    """
    free = list(cores)
    lanes: dict[Future[object], list[int]] = {}
    with ThreadPoolExecutor(len(cores)) as threads:
        for job in sorted(jobs, key=lambda job: -job.cores):
            while len(free) < min(job.cores, len(cores)):
                for ended in wait(lanes, return_when=FIRST_COMPLETED).done:
                    ended.result()
                    free = sorted(free + lanes.pop(ended))
            lane, free = free[: job.cores], free[job.cores :]
            lanes[threads.submit(run, job, lane)] = lane
        for last in lanes:
            last.result()

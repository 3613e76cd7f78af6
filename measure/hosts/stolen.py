"""Prints the share of this machine's time that its host withholds, under a light load."""

import os
import time
from collections import Counter
from multiprocessing import Pool

from measure.hosts.processes import machine_seconds

SECONDS = 10


def work_and_nap(until: float) -> None:
    """A crowded host makes a core wait each time that it wakes, so this shows more than a spin."""
    while (now := time.monotonic()) < until:
        while time.monotonic() < now + 0.0005:
            pass
        time.sleep(0.001)


if __name__ == "__main__":
    cores = os.cpu_count() or 1
    before = Counter(machine_seconds())
    with Pool(cores) as pool:
        pool.map(work_and_nap, [time.monotonic() + SECONDS] * cores)
    spent = Counter(machine_seconds()) - before
    print(f"{spent['stolen'] / spent.total():.3f}")

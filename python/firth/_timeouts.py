"""How long a sender waits. These mirror Timeouts.java, which gives the reasons."""

import random

HANDOFF_S = 15.0
OVERDUE_S = 1.0
SILENT_S = 2 * OVERDUE_S


def backoff_s(failures: int, longest_s: float) -> float:
    """A pause that grows, and is random so that clients that failed together return apart."""
    bound = min(longest_s, OVERDUE_S / 10 * 2.0 ** min(failures - 1, 16))
    return random.uniform(bound / 4, bound)

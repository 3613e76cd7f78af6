"""How long a sender waits. These mirror Timeouts.java, which gives the reasons."""

import random

HANDOFF_S = 15.0
OVERDUE_S = 1.0
SILENT_S = 2 * OVERDUE_S


def backoff_s(failures: int, longest_s: float) -> float:
    """A pause that grows, and is random so that clients that failed together return apart."""
    bound = min(longest_s, OVERDUE_S / 10 * 2.0 ** min(failures - 1, 16))
    return random.uniform(bound / 4, bound)


def patience_s(round_trip_s: float, silences: int) -> float:
    """How long a node may say nothing, on a link that has just taken this long to answer.

    `silences` counts how often this same node was left as silent and then answered a dial, which
    shows that it was slow. One node's silence says nothing of the next.
    """
    return min(HANDOFF_S, max(SILENT_S, OVERDUE_S + 2 * round_trip_s) * 2.0 ** min(silences, 16))

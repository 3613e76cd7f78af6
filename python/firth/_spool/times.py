import time
from typing import NamedTuple

_MOST = 4096


class Moment(NamedTuple):
    """Both clocks are kept, as one stops while a machine sleeps, and the other may be set back."""

    steady_s: float
    wall_s: float

    @classmethod
    def now(cls) -> "Moment":
        return cls(time.monotonic(), time.time())

    def answered(self) -> "Moment":
        """When a node gave the answer that has just come to a question of this moment.

        A call may have waited and been repeated, so an answer counts as at most a second old.
        """
        now = Moment.now()
        return now.minus(min(now.steady_s - self.steady_s, 1))

    def minus(self, seconds: float) -> "Moment":
        return Moment(self.steady_s - seconds, self.wall_s - seconds)


class AppendTimes:
    """When this run appended to a spool, in bounded memory.

    A time that has been thinned out makes its records seem older, and never younger.
    """

    def __init__(self) -> None:
        self._appends: list[tuple[Moment, int]] = []

    def add(self, position: int) -> None:
        if len(self._appends) == _MOST:
            del self._appends[1 : _MOST // 2 : 2]
        self._appends.append((Moment.now(), position))

    def first_after(self, moment: Moment, end: int) -> int:
        """The position from which all records are known to be later than a moment."""
        later = (
            position
            for at, position in self._appends
            if at.steady_s >= moment.steady_s and at.wall_s >= moment.wall_s
        )
        return next(later, end)

import itertools
import secrets
from collections import Counter
from collections.abc import Sequence

from firth._errors import FirthError
from firth._receipt import Part

DEFAULT_NAME = "python"
MOST_BUCKETS = 1024
_ID_BYTES = 256


def require_valid(write_id: str) -> None:
    if not 0 < len(write_id.encode()) <= _ID_BYTES:
        code = "too_large" if write_id else "invalid"
        raise FirthError(code, f"A write ID takes 1 to {_ID_BYTES} bytes")


class WriteIds:
    """Makes one writer's IDs, `name/random@home:number`.

    The home is the bucket that stores an ID. A write is cheapest if that is its rows' bucket, so
    the home follows the writer's rows. For writes of several buckets it chooses the coordinator.
    """

    def __init__(self, name: str, buckets: int) -> None:
        # A restarted robot can trust neither its clock nor its disk, so the run's name is random.
        self._run = f"{name}/{secrets.token_urlsafe(12)}"
        self._numbers = itertools.count(1)
        # Without a home, an ID is stored where its name would be as a key, which it often is.
        self._home = secrets.randbelow(buckets) if name == DEFAULT_NAME else None
        self.rows_by_bucket: Counter[int] = Counter()

    def next(self) -> str:
        home = self._home
        return f"{self._run}{'' if home is None else f'@{home}'}:{next(self._numbers)}"

    @property
    def unused(self) -> str:
        """An ID of this writer that no write gets."""
        return f"{self._run}:0"

    def fit(self, buckets: int) -> None:
        """For a writer that was opened before its table's buckets were known."""
        if self._home is not None:
            self._home %= buckets

    def acknowledged(self, parts: Sequence[Part]) -> None:
        """Counts a write's rows for the bucket whose owner should get such writes."""
        home = parts[0].bucket if self._home is None else self._home
        bucket = parts[0].bucket if len(parts) == 1 else home
        self.rows_by_bucket[bucket] += sum(part.rows for part in parts)
        # Each move begins another range of numbers on the store, so it takes a clear lead.
        moves = self.rows_by_bucket[bucket] > 2 * self.rows_by_bucket[home]
        self._home = bucket if moves else home

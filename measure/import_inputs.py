"""The input files that measure/imports.py measures a worker on."""

import csv
import datetime as dt
import gzip
import json
import shutil
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq


def telemetry(first: int, count: int) -> pa.Table:
    random = np.random.default_rng(first)
    n = np.arange(first, first + count)
    return pa.table(
        {
            "n": n,
            "robot": np.char.add("robot-", random.integers(40_000, size=count).astype(str)),
            "at": pa.array(1_800_000_000_000_000 + n * 1013, pa.timestamp("us")),
            "lat": random.uniform(47, 48, count).round(6),
            "lon": random.uniform(8, 9, count).round(6),
            "speed": random.uniform(0, 3, count).round(2),
            "battery": random.integers(101, size=count),
            "loaded": random.random(count) < 0.5,
            "label": random.choice(["kerb", "crossing", "pedestrian ahead", "dock"], count),
            "trace": np.char.mod("%016x", random.integers(2**63, size=count)),
        }
    )


def remarks(first: int, count: int) -> pa.Table:
    """Free text with commas, quotes, line ends and letters beyond ASCII."""
    random = np.random.default_rng(first)
    letters = list("eeettaaoinnsshrdlcumwfgypb" * 8 + "äöüéß")
    words = ["".join(random.choice(letters, random.integers(2, 11))) for _ in range(20_000)]
    words[5:8] = ["yes,", '"stop"', "done.\n"]
    drawn = random.zipf(1.2, (count, 80)) % len(words)
    lengths = random.integers(5, 80, count)
    return (
        telemetry(first, count)
        .select(["n", "robot", "at"])
        .append_column(
            "text",
            [[" ".join(words[w] for w in row[:n]) for row, n in zip(drawn, lengths, strict=True)]],
        )
    )


def wide(first: int, count: int) -> pa.Table:
    """200 columns of counts, doubles in all their digits, prices and codes. A tenth is null."""
    random = np.random.default_rng(first)
    kinds: list[Callable[[], object]] = [
        lambda: random.integers(1000, size=count),
        lambda: random.normal(size=count),
        lambda: random.uniform(0, 500, count).round(2),
        lambda: random.choice(["A", "B", "ok", "late", "unknown"], count),
    ]
    return pa.table(
        {f"c{i}": pa.array(kinds[i % 4](), mask=random.random(count) < 0.1) for i in range(200)}
    )


def orders(first: int, count: int) -> pa.Table:
    """UUIDs, dates, addresses, prices, doubles with exponents, and nulls."""
    random = Random(first)
    start = dt.datetime.fromisoformat("2027-01-01")
    return pa.Table.from_pylist(
        [
            {
                "id": str(uuid.UUID(int=random.getrandbits(128))),
                "day": start.date() + dt.timedelta(random.randrange(400)),
                "placed": start + dt.timedelta(seconds=random.randrange(10**7)),
                "email": f"user{random.randrange(10**6)}@example.com",
                "city": random.choice(["Zürich", "Køge", "Oslo", "New York, NY", None]),
                "quantity": random.randrange(20) if random.random() < 0.8 else None,
                "price": random.randrange(10**5) / 100,
                "risk": random.random() * 1e-5,
                "url": f"https://example.com/items/{random.getrandbits(56):x}?from=search",
            }
            for _ in range(count)
        ]
    )


def trips(first: int, count: int) -> pa.Table:
    """Two times, and fourteen cells of a few characters each."""
    random = np.random.default_rng(first)
    start = 1_800_000_000 + random.integers(3 * 10**7, size=count)
    fare = random.exponential(16, count).round(1)
    return pa.table(
        {
            "start": pa.array(start * 10**6, pa.timestamp("us")),
            "end": pa.array(
                (start + random.integers(3000, size=count)) * 10**6, pa.timestamp("us")
            ),
            "riders": pa.array(random.integers(1, 6, count), mask=random.random(count) < 0.15),
            "flag": random.choice(list("NNNNY"), count),
            **{f"zone{i}": random.integers(265, size=count) for i in range(2)},
            **{f"kind{i}": random.integers(1, 5, count) for i in range(3)},
            "km": random.exponential(3, count).round(2),
            "fare": fare,
            "tip": (fare * random.choice([0, 0.2, 0.25], count)).round(2),
            **{f"fee{i}": random.choice([0, 0.5, 1, 2.5, -2.5], count) for i in range(3)},
            "total": (fare * 1.3 + 4).round(2),
        }
    )


def nested(first: int, count: int) -> pa.Table:
    """Structs, and short lists of strings, structs and numbers."""
    random = Random(first)
    return pa.Table.from_pylist(
        [
            {
                "n": n,
                "user": {"name": f"u{random.randrange(10**5)}", "lat": random.uniform(0, 90)},
                "tags": random.choices(["a", "red", "blue", "sale"], k=random.randrange(1, 6)),
                "items": [
                    {"sku": f"S{random.randrange(9999)}", "count": random.randrange(9)}
                    for _ in range(random.randrange(1, 4))
                ],
                "scores": [round(random.random(), 3) for _ in range(8)],
            }
            for n in range(first, first + count)
        ]
    )


def write_plain_csv(rows: pa.Table, file: Path) -> None:
    """Quotes only where they are needed, and CRLF."""
    with file.open("w", newline="") as out:
        writer = csv.writer(out)
        writer.writerow(rows.column_names)
        writer.writerows(row.values() for row in rows.to_pylist())


def write_json_lines(rows: pa.Table, file: Path) -> None:
    with file.open("w") as out:
        for row in rows.to_pylist():
            print(json.dumps(row, default=str, separators=(",", ":"), ensure_ascii=False), file=out)


@dataclass(frozen=True)
class Input:
    table: Callable[[int, int], pa.Table]
    rows: int
    copies: int
    write: Callable[[pa.Table, Path], None]
    suffix: str

    def make(self, folder: Path) -> float:
        """Fills the folder with copies of one file, and returns their megabytes, unzipped."""
        folder.mkdir()
        first = folder / f"0{self.suffix.removesuffix('.gz')}"
        self.write(self.table(0, self.rows), first)
        megabytes = self.copies * first.stat().st_size / 1e6
        if self.suffix.endswith(".gz"):
            first.write_bytes(gzip.compress(first.read_bytes(), 6))
            first = first.rename(folder / f"0{self.suffix}")
        # Links would not do, since an import reads a file once however many lead to it.
        for n in range(1, self.copies):
            shutil.copyfile(first, folder / f"{n}{self.suffix}")
        return megabytes


INPUTS = {
    "parquet": Input(telemetry, 2_000_000, 100, pq.write_table, ".parquet"),
    "csv": Input(telemetry, 1_000_000, 40, pyarrow.csv.write_csv, ".csv"),
    "csv-text": Input(remarks, 300_000, 20, write_plain_csv, ".csv"),
    "csv-wide": Input(wide, 60_000, 20, write_plain_csv, ".csv"),
    "csv-orders": Input(orders, 400_000, 25, write_plain_csv, ".csv"),
    "csv-trips": Input(trips, 1_000_000, 20, write_plain_csv, ".csv"),
    "csv-gzip": Input(telemetry, 1_000_000, 15, pyarrow.csv.write_csv, ".csv.gz"),
    "csv-small": Input(telemetry, 10_000, 1_000, pyarrow.csv.write_csv, ".csv"),
    "csv-short": Input(telemetry, 1_000_000, 1, pyarrow.csv.write_csv, ".csv"),
    "jsonl": Input(telemetry, 500_000, 48, write_json_lines, ".jsonl"),
    "jsonl-text": Input(remarks, 300_000, 20, write_json_lines, ".jsonl"),
    "jsonl-nested": Input(nested, 200_000, 30, write_json_lines, ".jsonl"),
    "jsonl-wide": Input(wide, 30_000, 20, write_json_lines, ".jsonl"),
}

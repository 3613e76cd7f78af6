"""The worst figures of each fault, since a broken limit names only the worst of the run."""

from collections.abc import Iterator
from dataclasses import dataclass

from audit.checks.facts import Facts
from audit.record import Delivery, Fault, Try


@dataclass(frozen=True)
class FaultFigures:
    fault: Fault
    invisible: float
    waits: dict[str, float]
    """By the kind of writer."""
    handoffs: int

    def __str__(self) -> str:
        waits = ", ".join(f"{writer} {wait:.1f}" for writer, wait in sorted(self.waits.items()))
        name = f"{self.fault.kind} {' '.join(self.fault.victims)}"
        worst = f"invisible {self.invisible:.1f} s; waits: {waits} s"
        return f"{name}\n    {self.handoffs} handoffs; {worst}"


def figures_by_fault(
    facts: Facts, invisible: list[tuple[float, Try]], waits: list[tuple[float, Delivery]]
) -> Iterator[FaultFigures]:
    """A write counts for every fault during which it was invisible, or waiting."""
    epochs: dict[tuple[str, int, int], float] = {}
    for uuid, acks in facts.acks.items():
        for ack in sorted(acks, key=lambda each: each.answered):
            for part in ack.parts:
                epochs.setdefault((uuid, part.bucket, part.epoch), ack.answered)
    for fault in (each for each in facts.record.all(Fault) if not each.outage):
        late = [x for x, ack in invisible if fault.began - x < ack.answered < fault.ended]
        longest: dict[str, float] = {}
        for wait, delivery in waits:
            if delivery.began < fault.ended and fault.began < delivery.ended:
                writer = _writer(facts, delivery.tag)
                longest[writer] = max(wait, longest.get(writer, 0))
        handoffs = sum(x[2] > 1 and fault.began < at < fault.ended for x, at in epochs.items())
        yield FaultFigures(fault, max(late, default=0), longest, handoffs)


def _writer(facts: Facts, tag: str) -> str:
    node = facts.tries[tag][0].node
    if node in ("java", "python"):
        return node.title()
    return "Flight" if facts.writes[tag].stream else "HTTP"

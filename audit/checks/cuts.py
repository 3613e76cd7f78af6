"""The worst figures of each partial cut, since a broken limit names only the worst of the run."""

from collections.abc import Iterator
from dataclasses import dataclass

from audit.checks.facts import Facts
from audit.record import Cut, Delivery, Fault, Try


@dataclass(frozen=True)
class CutFigures:
    fault: Fault
    invisible: float
    waits: dict[str, float]
    """By the kind of writer."""

    def __str__(self) -> str:
        waits = ", ".join(f"{writer} {wait:.1f}" for writer, wait in sorted(self.waits.items()))
        name = f"{self.fault.kind} {' '.join(self.fault.victims)}"
        return f"{name}\n    invisible {self.invisible:.1f} s; waits: {waits} s"


def figures_by_cut(
    facts: Facts, invisible: list[tuple[float, Try]], waits: list[tuple[float, Delivery]]
) -> Iterator[CutFigures]:
    """A write counts for every cut during which it was invisible, or waiting."""
    starts = {cut.began for cut in facts.record.all(Cut)}
    for cut in (each for each in facts.record.all(Fault) if each.began in starts):
        late = [x for x, ack in invisible if cut.began - x < ack.answered < cut.ended]
        longest: dict[str, float] = {}
        for wait, delivery in waits:
            if delivery.began < cut.ended and cut.began < delivery.ended:
                writer = _writer(facts, delivery.tag)
                longest[writer] = max(wait, longest.get(writer, 0))
        yield CutFigures(cut, max(late, default=0), longest)


def _writer(facts: Facts, tag: str) -> str:
    node = facts.tries[tag][0].node
    if node in ("java", "python"):
        return node.title()
    return "Flight" if facts.writes[tag].stream else "HTTP"

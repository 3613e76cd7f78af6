"""Checks the answers to writes against each other."""

import math
import re
from collections import Counter
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation, grouped
from audit.record import Delivery, Flood, Owner, Passed, Try, Write

HANDOFF_LIMIT = 15.0


def check_answers(facts: Facts) -> Iterator[Violation]:
    originals = {(w.table, w.id): w for w in facts.writes.values() if w.kind == "good"}
    for each in facts.record.all(Try):
        write = facts.writes[each.tag]
        if each.echoed_id not in (None, write.id):
            yield Violation("P3", "an answer is out of turn", str(each))
        if each.outcome not in ("ack", "refused"):
            continue
        if write.kind == "good":
            yield from _good(facts, write, each)
        elif write.kind == "reused":
            yield from _reused(facts, originals[write.table, write.id], each)
        elif write.kind == "bad" and not _names_the_cause(write, each):
            yield Violation("W1", "a bad write is not refused by row and column", str(each))
        elif write.kind == "forbidden" and each.code not in ("unauthenticated", "forbidden"):
            yield Violation("S1", "a wrong token is not refused", str(each))
    yield from _completions(facts)
    yield from _handoffs(facts)


def waits(facts: Facts) -> list[tuple[float, Delivery]]:
    flooded = {flood.table for flood in facts.record.all(Flood)}
    deliveries = (x for x in facts.record.all(Delivery) if facts.writes[x.tag].table not in flooded)
    return [(facts.waited(x.began, x.ended, facts.writes[x.tag].table), x) for x in deliveries]


def _good(facts: Facts, write: Write, answer: Try) -> Iterator[Violation]:
    if answer.outcome == "refused":
        if write.tag in facts.valued:
            return  # Whether it had to fit is for `check_changes` to say.
        if answer.code != "not_found" or not _may_have_been_absent(facts, write, answer):
            yield Violation("W3", "a good write is refused", f"{facts.when(answer.sent)} {answer}")
    elif not facts.lives_during(answer):
        yield Violation("D1", "a dropped table acknowledged a write", str(answer))
    elif not _names_every_row(facts, write, answer):
        yield Violation("P2", "an acknowledgement names other buckets or rows", str(answer))
    elif any(part.offset is None and not part.duplicate for part in answer.parts):
        yield Violation("P3", "a first acknowledgement has no offset", str(answer))


def _names_every_row(facts: Facts, write: Write, ack: Try) -> bool:
    parts = dict(facts.final_buckets(ack))
    named = Counter(parts.get(row.bucket or 0) for row in write.rows)
    return Counter(named.items()) == Counter((part, part.rows) for part in ack.parts)


def _may_have_been_absent(facts: Facts, write: Write, answer: Try) -> bool:
    """Whether the try overlaps the time from a drop's request to the next create's answer."""
    lives = (life for life in facts.lives.values() if life.table == write.table)
    return not any(x.sure_from <= answer.sent and answer.answered <= x.sure_until for x in lives)


def _reused(facts: Facts, original: Write, answer: Try) -> Iterator[Violation]:
    age = answer.answered - facts.first_sent(original.tag)
    if answer.code != "id_reused":
        first = next(each for each in facts.tries[original.tag] if each.outcome == "ack")
        epochs = [sorted((part.bucket, part.epoch) for part in x.parts) for x in (first, answer)]
        moved = " after a handoff" if answer.parts and epochs[0] != epochs[1] else ""
        detail = f"{facts.when(answer.sent)}, {age:.1f} s after {first}: {answer}"
        yield Violation("W2", "other rows under a used ID are not refused" + moved, detail)


def _names_the_cause(write: Write, answer: Try) -> bool:
    """The bad row is the last. The manual does not say whether rows count from 0 or from 1."""
    last = len(write.rows)
    row = re.search(rf"\b(row|line) ({last - 1}|{last})\b", answer.message, re.IGNORECASE)
    return answer.code == "invalid" and write.culprit in answer.message and row is not None


def _completions(facts: Facts) -> Iterator[Violation]:
    for each in facts.record.all(Passed):
        buckets = {row.bucket for row in facts.writes[each.tag].rows}
        for earlier in (facts.writes[tag] for tag in each.earlier):
            if earlier.kind == "good" and any(row.bucket in buckets for row in earlier.rows):
                detail = f"{each.tag} before {earlier.tag}"
                yield Violation("P3", "a client completed a bucket's writes out of order", detail)


def _handoffs(facts: Facts) -> Iterator[Violation]:
    wait, delivery = max(waits(facts), key=lambda pair: pair[0], default=(0, None))
    if delivery and wait > HANDOFF_LIMIT:
        detail = f"{delivery.tag} waited {wait:.1f} s, from {facts.when(delivery.began)}"
        yield Violation("P6", "a write waited over 15 s", detail)
    for owners in grouped(facts.record.all(Owner), lambda x: (x.uuid, x.bucket, x.epoch)).values():
        if len({owner.node for owner in owners}) > 1:
            yield Violation("P6", "an epoch has two owners", str(owners))
    for acks in facts.acks.values():
        new = (
            (x, final) for x in acks for final, part in facts.final_buckets(x) if not part.duplicate
        )
        for (tag, _), same in grouped(new, lambda x: (x[0].tag, x[1])).items():
            if len(same) > 1:
                yield Violation("P2", "a share was acknowledged as new twice", f"{tag}: {same}")
        firsts = [(part, each) for each in acks for part in each.parts if not part.duplicate]
        for shares in grouped(firsts, lambda x: x[0].bucket).values():
            highest = -math.inf
            for part, each in sorted(shares, key=lambda x: (x[0].offset or 0, -x[0].epoch)):
                if part.epoch < highest:
                    yield Violation("P6", "an old owner accepted after its heir", str(each))
                highest = max(highest, part.epoch)

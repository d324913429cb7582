"""A recorded run, indexed for the checker, and the verdict that the checker fills in."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from clients import IN_DOUBT
from machine import Json

STAGES = ("saved", "custodied", "lasting")
# A longer value travels apart from its summary.
SUMMARY_VALUE_BYTES = 160


class Write:
    """All the attempts that shared one retry key. A set of writes is an integer, in which each write has one `bit`."""

    def __init__(self, attempts: list[Json], index: int) -> None:
        first, sent = attempts[0], attempts[0]["sent"]
        self.answers = [it for it in attempts if "update" in it["reply"]]
        reply = self.answers[0]["reply"] if self.answers else {}
        self.first, self.sent, self.bit = first, sent, 1 << index
        self.tag: str = sent["key"]
        self.device: str = first["device"]
        self.disk: int = first["disk"]
        self.start: float = first["start"]
        self.end: float = (self.answers or attempts[-1:])[0]["end"]
        self.id: str = reply.get("update", "")
        self.record: str = reply.get("record") or first["record"]
        self.kind: str | None = sent.get("kind")
        self.replaced: list[str] = reply.get("replaced", [])
        self.refused = not reply and not any(it["reply"]["error"] in IN_DOUBT for it in attempts)
        self.values: Json = {**sent.get("fields", {}), **sent.get("set", {}), **dict.fromkeys(sent.get("unset", []))}
        self.has_long_text = any(len(json.dumps(it)) > SUMMARY_VALUE_BYTES for it in self.values.values())
        self.amounts: dict[str, int] = dict(sent.get("add", {}))
        for name in (self.tag, "quantity"):
            if name in self.values:
                self.amounts[name] = self.values.pop(name)
        # The replay fills these in: the write with all that it certainly depends on, and when each stage was first told.
        self.past = self.bit
        self.told: dict[str, Json] = {}

    @property
    def stage(self) -> str:
        return max(self.told, key=STAGES.index, default="saved")

    def __str__(self) -> str:
        return f"{self.id or 'an unanswered write'} ({self.tag})"


def bits(writes: Iterable[Write]) -> int:
    return sum(it.bit for it in writes)


class History:
    def __init__(self, events: list[Json]) -> None:
        self.events = events
        self.of: defaultdict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.of[event["what"]].append(event)
        self.devices = {it["device"]: it for it in self.of["device"]}
        self.shelters = {name for name, it in self.devices.items() if it["role"] == "shelter"}
        self.destroyed = {it["device"] for it in self.of["loss"] if it["how"] == "destroy"}
        numbers = {it["number"] for it in self.of["revoke"]}
        self.revoked = {name for name, it in self.devices.items() if it["number"] in numbers}
        self.last_survey = max(it.get("survey", 0) for it in events)
        attempts = defaultdict(list)
        for event in self.of["write"]:
            attempts[event["sent"]["key"]].append(event)
        self.writes = {tag: Write(it, index) for index, (tag, it) in enumerate(attempts.items())}
        self.by_id = {it.id: it for it in self.writes.values() if it.id}
        # A create whose answer was lost is known by its tag, in the first view that has it.
        for event in events:
            for view in views_in(event):
                if view["id"] not in self.by_id:
                    for write in self.included(view):
                        write.record = write.record or view["id"]
        self.by_record: defaultdict[str, list[Write]] = defaultdict(list)
        self.by_name: defaultdict[str, list[tuple[Write, str]]] = defaultdict(list)
        for write in self.writes.values():
            self.by_record[write.record].append(write)
            for name, value in write.values.items():
                if value and (name == "name" or name.startswith("guest/")):
                    self.by_name[value if name == "name" else value["name"]].append((write, name))

    @staticmethod
    def load(folder: Path) -> "History":
        with (folder / "history.jsonl").open(encoding="utf-8") as lines:
            return History([json.loads(line) for line in lines])

    def included(self, view: Json) -> list[Write]:
        return [self.writes[it] for it in (*view.get("fields", ()), *view.get("pending", ())) if it in self.writes]

    def final(self, what: str) -> list[Json]:
        return [it for it in self.of[what] if it.get("survey") == self.last_survey]


def views_in(event: Json) -> list[Json]:
    reply = event.get("reply", {})
    if event["what"] == "read":
        return [reply] if "version" in reply else []
    return [*reply.get("records", []), *(hit["summary"] for hit in reply.get("hits", []) if hit.get("summary"))]


@dataclass
class Violation:
    promise: int
    story: str
    may_heal: bool


@dataclass
class Verdict:
    """The promises have the numbers of docs/promise-list.md."""

    violations: list[Violation] = field(default_factory=list)
    checks: Counter[int] = field(default_factory=Counter)
    counts: Counter[str] = field(default_factory=Counter)

    def expect(self, promise: int, holds: object, event: Json, *story: object, may_heal: bool = False) -> None:
        self.checks[promise] += 1
        if not holds:
            where = f"{event.get('client') or event.get('device')}, {event['what']} at {event['end']:.2f} s:"
            self.violations.append(Violation(promise, " ".join(str(it)[:300] for it in (where, *story)), may_heal))

    def tally(self) -> str:
        counts = Counter(it.promise for it in self.violations)
        return ", ".join(f"P{promise} ({count})" for promise, count in sorted(counts.items()))

    def report(self, examples: int) -> str:
        lines = [", ".join(f"{what}: {count}" for what, count in sorted(self.counts.items()))]
        lines += ["Checks: " + ", ".join(f"P{promise} {count}" for promise, count in sorted(self.checks.items()))]
        for promise in sorted({it.promise for it in self.violations}):
            lines += [f"P{promise} {it.story}" for it in self.violations if it.promise == promise][:examples]
        return "\n".join([*lines, f"BROKEN: {self.tally()}" if self.violations else "Every check held."])

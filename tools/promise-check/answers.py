"""Checks each answer against what had been sent and shown before it.

A request's *floor* is all that its device had shown on that disk before the request began, with all that its client's
session had been shown. Requests that overlap in time owe each other nothing.
"""

import itertools
from collections import Counter, defaultdict

from history import STAGES, History, Verdict, Write, bits, views_in
from machine import Json

AGE_TOLERANCE_S = 5
CACHE_RECORDS, CACHE_SECONDS, CACHE_NEEDS_BYTES = 32, 12 * 3600, 32_000_000


class Replay:
    def __init__(self, history: History, verdict: Verdict) -> None:
        self.history, self.expect, self.counts = history, verdict.expect, verdict.counts
        self.pasts: defaultdict[object, int] = defaultdict(int)
        self.shown: defaultdict[str, int] = defaultdict(int)
        self.digests: dict[int, int] = {}
        self.versions: dict[tuple[str, int, int], int] = {}
        self.first_of_pair: dict[tuple[str, frozenset[str]], str] = {}
        self.listings: dict[str, tuple[int, list[str], set[str]]] = {}
        self.cached: defaultdict[object, dict[str, float]] = defaultdict(dict)
        self.has_roomy_disks = all(it["capacity"] >= CACHE_NEEDS_BYTES for it in history.devices.values())
        self.draft_names = {it["name"] for it in history.of["draft"]}

    def run(self) -> None:
        events = [it for it in self.history.events if "client" in it]
        moments = [(it["start"], False, index) for index, it in enumerate(events) if "start" in it]
        moments += [(it["end"], True, index) for index, it in enumerate(events)]
        floors: dict[int, int] = {}
        for _, is_end, index in sorted(moments):
            event = events[index]
            client, disk = event["client"], (event["device"], event.get("disk"))
            if event["what"] == "new session":
                self.pasts[client] = 0
            elif not is_end:
                floors[index] = self.pasts[client] | self.pasts[disk]
                if event["what"] == "write" and (write := self.history.writes[event["sent"]["key"]]).first is event:
                    write.past |= floors[index]
            elif "error" not in event["reply"]:
                past = self.answer(event, floors.pop(index))
                self.pasts[client] |= past
                self.pasts[disk] |= past

    def answer(self, event: Json, floor: int) -> int:
        """Returns what the answer adds to the past of its device and its session."""
        if event["what"] == "write":
            return self.history.writes[event["sent"]["key"]].past
        checks = {"read": self.read, "search": self.search, "list": self.listing, "stage": self.stage}
        if check := checks.get(event["what"]):
            check(event, floor)
        past = 0
        for view in views_in(event):
            past |= self.view(event, view, floor)
        return past

    def view(self, event: Json, view: Json, floor: int) -> int:
        record, writes = view["id"], self.history.included(view)
        self.counts["views"] += 1
        self.remember(event, view)
        if not writes:
            names = [it["value"] for it in view["fields"].get("name", [])]
            self.expect(2, self.draft_names.intersection(names), event, "nobody wrote", view)
            return 0
        version, past = bits(writes), 0
        for write in writes:
            past |= write.past
            self.expect(2, write.record == record and write.start < event["end"], event, record, "includes", write)
            self.expect(11, not write.refused, event, record, "includes the refused", write)
        for write in self.history.by_record[record]:
            if write.bit & (floor | past):
                promise = (
                    28 if write.device == event["device"] else 30 if write.bit & self.shown[event["device"]] else 31
                )
                self.expect(36 if event["disk"] else promise, write.bit & version, event, record, "lacks", write)
        self.shown[event["device"]] |= version
        count, digest = view["version"]["updates"], view["version"]["digest"]
        is_named_once = self.digests.setdefault(version, digest) == digest
        is_unique = self.versions.setdefault((record, count, digest), version) == version
        self.expect(47, count == len(writes) and is_named_once and is_unique, event, record, view["version"])
        create: Json = next((it.sent for it in writes if it.kind), {})
        self.expect(
            2, all(view.get(it) == create.get(it) for it in ("kind", "about")), event, record, "kind or subject"
        )
        is_complete = bool(create) and not view["pending"] and not view.get("outdated")
        is_honest = view.get("availability") in (None, "whole" if is_complete else "partial")
        self.expect(49, is_honest and not set(view["pending"]) & set(view["fields"]), event, record, view["pending"])
        self.amounts(event, view, writes)
        for name in {name for it in writes for name in it.values} - set(view["pending"]):
            # A search hit leaves out a roster's other guests.
            if name in view["fields"] or not (event["what"] == "search" and name.startswith("guest/")):
                self.values(event, view, name, [it for it in writes if name in it.values])
        self.age(event, view, writes)
        return past

    def remember(self, event: Json, view: Json) -> None:
        cached = self.cached[event["device"], event["disk"]]
        read_at = cached.pop(view["id"], float("inf"))
        cached[view["id"]] = event["end"] if event["what"] == "read" and view.get("kind") else read_at
        if len(cached) > CACHE_RECORDS:
            del cached[next(iter(cached))]

    def amounts(self, event: Json, view: Json, writes: list[Write]) -> None:
        totals: Counter[str] = Counter()
        for write in writes:
            totals.update(write.amounts)
        for name, total in totals.items():
            if name not in view["pending"]:
                shown = [it["value"] for it in view["fields"].get(name, [])]
                self.expect(44 if name == "quantity" else 10, shown == [total], event, view["id"], name, shown, total)
        unknown = set(view["fields"]).difference(totals, *(it.values for it in writes))
        self.expect(2, not unknown, event, view["id"], "has fields that nobody wrote:", unknown)

    def values(self, event: Json, view: Json, name: str, writes: list[Write]) -> None:
        record, shown = view["id"], view["fields"].get(name, [])
        replaced = {update for it in writes for update in (*it.replaced, *it.sent.get("seen", []))}
        authors = [it.get("by") for it in shown]
        for value in shown:
            sources = [it for it in writes if it.values[name] == value.get("value") and it.id in ("", value.get("by"))]
            self.expect(2, sources, event, record, name, "has a value that was not sent:", value)
            self.expect(43, value.get("by") not in replaced, event, record, name, "has the replaced", value.get("by"))
            if value.get("revoked"):
                self.expect(45, any(it.device in self.history.revoked for it in sources), event, record, "flags", value)
        # Nobody knows what a write with no answer and no `seen` replaced.
        if all(it.id or "seen" in it.sent for it in writes):
            for write in writes:
                if write.id and write.id not in replaced and write.values[name] is not None:
                    self.expect(41, write.id in authors, event, record, name, "has lost the value of", write)
        for pair in itertools.combinations(authors, 2):
            first = self.first_of_pair.setdefault((name, frozenset(pair)), pair[0])
            self.expect(42, first == pair[0] != pair[1], event, record, name, "has another order:", pair)

    def age(self, event: Json, view: Json, writes: list[Write]) -> None:
        earliest, latest = max(it.start for it in writes), max(it.end for it in writes)
        start, end = event["start"], event["end"]
        # A time that was noted while the clocks were being set on may be on either side of the skip.
        for skip in self.history.of["skip"]:
            latest, end = (skip["end"] if skip["start"] <= it <= skip["end"] else it for it in (latest, end))
        is_right = (
            max(0, start - latest - AGE_TOLERANCE_S) <= view["age"]["seconds"] <= end - earliest + AGE_TOLERANCE_S
        )
        self.expect(48, is_right and not view["age"]["clock_suspect"], event, view["id"], view["age"], start - latest)

    def read(self, event: Json, floor: int) -> None:
        record, reply, device = event["record"], event["reply"], event["device"]
        is_shown = "version" in reply
        is_honest = reply.get("id") == record if is_shown else reply["availability"] == "unavailable_here"
        self.expect(50, is_honest, event, record, "was answered with", reply)
        self.counts[f"reads {reply['availability']}"] += 1
        known = [it for it in self.history.by_record[record] if it.bit & floor]
        own = [it for it in known if it.device == device]
        if any(it.kind for it in own):
            self.expect(29, is_shown, event, "its own record", record, "is unavailable")
            for name in reply.get("pending", []):
                writers = {(it.device, it.disk) for it in self.history.included(reply) if name in it.values}
                self.expect(29, writers != {(device, event["disk"])}, event, record, "has its own", name, "pending")
        elif own and not is_shown:
            listed = {it["update"] for it in reply.get("own_writes", [])}
            owed = {it.id for it in own if it.id and it.disk == event["disk"]}
            self.expect(34, owed <= listed, event, record, "does not list its own edits", owed - listed)
        read_ago_s = event["start"] - self.cached[device, event["disk"]].get(record, float("inf"))
        is_cached = self.has_roomy_disks and 0 < read_ago_s < CACHE_SECONDS - (event["end"] - event["start"])
        if is_cached or (known and device in self.history.shelters):
            self.expect(33, is_shown, event, record, "is in its past, and unavailable")
        if "subject_of" in event and known:
            self.expect(32, is_shown, event, "showed", event["subject_of"], "without its subject", record)
        if event.get("survey") and is_shown:
            self.expect(51, not reply.get("copy_of"), event, "is alone, and shows the copy of", reply.get("copy_of"))

    def search(self, event: Json, floor: int) -> None:
        reply, history = event["reply"], self.history
        hits = {(it["record"], it["field"]) for it in reply["hits"]}
        for write, name in history.by_name.get(event["sent"]["name"], []):
            edits = [it for it in history.by_record[write.record] if name in it.values and it.start < event["end"]]
            may_be_replaced = any(write.id in it.replaced or not it.id for it in edits)
            is_covered = reply["coverage"]["scope"] == "all_arrived" or (write.kind and write.device == event["device"])
            if write.bit & floor and is_covered and not may_be_replaced:
                self.expect(52, (write.record, name) in hits, event, reply["coverage"]["scope"], "misses", write)
        for hit in reply["hits"]:
            sources = [it for it, _ in history.by_name.get(hit["name"], []) if it.record == hit["record"]]
            self.expect(2, sources or hit["name"] in self.draft_names, event, "nobody wrote", hit["name"])
            for source, later in itertools.product(sources, history.by_record[hit["record"]]):
                if later.bit & floor and hit["field"] in later.values:
                    self.expect(30, source.id not in later.replaced, event, "lists the name of", source, "after", later)

    def listing(self, event: Json, floor: int) -> None:
        if event["first"]:
            self.listings[event["client"]] = floor, [], set()
        floor, records, scopes = self.listings[event["client"]]
        records += [it["id"] for it in event["reply"]["records"]]
        scopes.add(event["reply"]["coverage"]["scope"])
        if not event["reply"].get("next"):
            known = [it for it in self.history.writes.values() if it.kind == event["kind"] and it.bit & floor]
            missing = {it.record for it in known if scopes == {"all_arrived"} or it.device == event["device"]}
            missing -= set(records)
            self.expect(53, not missing and len(records) == len(set(records)), event, "repeats, or misses", missing)

    def stage(self, event: Json, _floor: int) -> None:
        write, stage = self.history.by_id[event["update"]], event["reply"]["stage"]
        if write.disk == event["disk"]:
            earlier = [STAGES.index(name) for name, it in write.told.items() if it["end"] < event["start"]]
            self.expect(9, STAGES.index(stage) >= max(earlier, default=0), event, write, "went back to", stage)
        write.told.setdefault(stage, event)

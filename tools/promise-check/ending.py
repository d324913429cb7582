"""Checks the last survey, in which every device answered from its own disk after the faults had healed."""

from collections import Counter, defaultdict
from functools import partial

from history import History, Verdict, Write, bits
from machine import Json

THREE_DISKS_S = 120


class Ending:
    def __init__(self, history: History, verdict: Verdict) -> None:
        self.history, self.counts = history, verdict.counts
        self.expect = partial(verdict.expect, may_heal=True)
        self.shelters = history.shelters - history.destroyed
        self.reads: defaultdict[str, dict[str, Json]] = defaultdict(dict)
        self.shown = dict.fromkeys(self.shelters, 0)
        for event in history.final("read"):
            self.reads[event["record"]][event["device"]] = event
            if event["device"] in self.shelters:
                self.shown[event["device"]] |= bits(history.included(event["reply"]))
        for event in history.final("list"):
            for view in event["reply"].get("records", []):
                if view["id"] not in self.reads:
                    self.shown[event["device"]] |= bits(history.included(view))
        self.writes = [it for it in history.writes.values() if it.start < history.of["healing"][0]["end"]]
        self.nowhere = bits(it for it in self.writes if not any(it.bit & shown for shown in self.shown.values()))
        self.gone = bits(it for it in self.writes if it.bit & self.nowhere and not it.refused and self.may_go(it))

    def run(self) -> None:
        self.arrival()
        for record, reads in self.reads.items():
            self.agreement(record, reads)
        self.progress()
        self.deliveries()
        self.trays()
        self.news()

    def lost_its_disk(self, write: Write) -> bool:
        history = self.history
        backups = [it["end"] for it in history.of["backup"] if it["device"] == write.device]
        losses = [it for it in history.of["loss"] if (it["device"], it["disk"]) == (write.device, write.disk)]
        return write.device in history.revoked or any(
            it["how"] != "roll back" or write.end > backups[0] for it in losses
        )

    def protection(self, write: Write) -> int:
        """The promise by which the write has to survive this run's losses, or 0."""
        losses = self.history.of["loss"]
        if write.stage == "lasting" and sum(it["device"] in self.history.shelters for it in losses) <= 2:
            return 4
        if write.stage == "custodied" and len(losses) <= 2:
            return 4
        for calm in self.history.of["undisturbed"]:
            if write.id and write.device in calm["devices"] and write.end + THREE_DISKS_S < calm["end"]:
                return 5
        return 1 if write.id and not self.lost_its_disk(write) else 0

    def may_go(self, write: Write) -> bool:
        return not self.protection(write)

    def arrival(self) -> None:
        for write in self.writes:
            if not write.id:
                continue
            promise, is_nowhere = self.protection(write), write.bit & self.nowhere
            if write.bit & self.gone:
                self.counts["writes lost with their disk before any mark that covers the losses"] += 1
            elif is_nowhere and promise != 4 and write.past & self.gone:
                self.counts["writes held back behind those"] += 1
            else:
                if promise:
                    self.expect(promise, not is_nowhere, write.first, write, write.stage, "is at no shelter")
                lacking = sorted(name for name, shown in self.shown.items() if not write.bit & shown)
                self.expect(38, is_nowhere or not lacking, write.first, write, "has not reached", lacking)

    def is_whole_at(self, record: str, device: str) -> bool:
        return bool(self.reads.get(record, {}).get(device, {}).get("reply", {}).get("availability") == "whole")

    def agreement(self, record: str, reads: dict[str, Json]) -> None:
        writes = self.history.by_record[record]
        arrived = [it for it in writes if not it.bit & self.nowhere]
        for device, event in reads.items():
            if device in self.history.revoked:
                continue
            reply = event["reply"]
            if "version" in reply:
                # The replay has checked each view's values against its writes, so equal writes mean equal values.
                included = self.history.included(reply)
                lacking = [str(it) for it in arrived if it not in included]
                self.expect(39, not lacking, event, record, "lacks", lacking)
                self.counts["final copies with a write that no shelter shows"] += bool(bits(included) & self.nowhere)
                for value in (it for values in reply["fields"].values() for it in values):
                    if (author := self.history.by_id.get(value.get("by"))) and author.device in self.history.revoked:
                        self.expect(45, value.get("revoked"), event, record, "does not flag", author)
            elif "error" not in reply and any(it.kind for it in arrived):
                for write in arrived:
                    if write.device == device:
                        self.expect(29 if write.kind else 34, False, event, record, "is unavailable, despite", write)
        # A summary can outlive the only copy of its long text.
        if any(it.kind for it in arrived) and not any(self.may_go(it) and it.has_long_text for it in arrived):
            whole = sorted(it for it in self.shelters if self.is_whole_at(record, it))
            self.expect(40, len(whole) >= 3, writes[0].first, record, "is whole only at", whole)

    def progress(self) -> None:
        history = self.history
        for event in history.final("stage"):
            write = history.by_id[event["update"]]
            if not write.bit & self.nowhere and write.device not in history.revoked:
                self.expect(9, event["reply"].get("stage") == "lasting", event, write, "ends as", event["reply"])
        old_sessions = [it for it in history.of["read"] if it.get("old_session") == history.last_survey]
        for event in history.final("read") + ([] if self.gone else old_sessions):
            self.expect(60, event["reply"].get("error") != "catching_up", event, event["record"], event["reply"])
        for event in history.final("status"):
            status = event["reply"]
            self.expect(71, not status.get("forks"), event, "accuses an honest device:", status.get("forks"))
            if not self.gone and event["device"] not in history.revoked:
                self.expect(35, not status.get("held_back"), event, "still holds back", status.get("held_back"))

    def kept_its_disk(self, device: str, since: float) -> bool:
        return not any(it["device"] == device and it["end"] > since for it in self.history.of["loss"])

    def deliveries(self) -> None:
        """A shelter has what it sent for, and the sightings of the people whom its camp reported missing."""
        history = self.history

        def is_owed(record: str, shelter: str, since: float) -> bool:
            exists = any(self.is_whole_at(record, it) for it in self.shelters)
            return exists and shelter in self.shelters and self.kept_its_disk(shelter, since)

        for event in history.of["read"]:
            record, device = event["record"], event["device"]
            if event["fetch"] and "error" not in event["reply"] and is_owed(record, device, event["start"]):
                asked_for = bits(history.included(event["reply"]))
                if all(it.bit & asked_for for it in history.by_record[record] if it.has_long_text):
                    self.expect(46, self.is_whole_at(record, device), event, record, "was sent for, and never came")
            if event.get("thin_link"):
                self.expect(94, event["reply"].get("availability") == "whole", event, record, event["reply"])
        for report in self.writes:
            camps = {it["camp"] for it in history.of["move"] if it["device"] == report.device} - {""}
            if (
                report.kind == "person"
                and report.first.get("family")
                and len(camps) == 1
                and not report.bit & self.nowhere
            ):
                for shelter in (it for it in self.shelters if history.devices[it]["home"] in camps):
                    for sighting, _ in history.by_name[report.values["name"]]:
                        if sighting.kind == "sighting" and is_owed(sighting.record, shelter, float("inf")):
                            is_whole = self.is_whole_at(sighting.record, shelter)
                            self.expect(93, is_whole, report.first, shelter, "lacks the text of", sighting)

    def trays(self) -> None:
        history = self.history
        listed: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for event in history.final("list"):
            for view in event["reply"].get("records", []):
                listed[event["device"]].update(it.get("value") for it in view["fields"].get("name", []))
        for tray in history.final("tray"):
            desk = tray["device"]
            handed_in = {it["name"]: it for it in history.of["draft"] if it["device"] == desk and it["code"] == 200}
            for name, draft in handed_in.items():
                if self.kept_its_disk(desk, 0):
                    waiting, records = tray["names"].count(name), listed[desk][name]
                    self.expect(87, waiting + records == 1, draft, name, "waits", waiting, "times; records:", records)
                    # The desk's later writes may be held back elsewhere, behind a write that is gone.
                    allowed = (0, records) if self.gone else (records,)
                    counts = {it: listed[it][name] for it in self.shelters}
                    self.expect(88, all(it in allowed for it in counts.values()), draft, name, "is listed", counts)

    def news(self) -> None:
        districts = {it["camp"]: it["district"] for it in self.history.of["camp"]}
        for event in self.history.final("status"):
            if event["device"] in self.shelters and "news" in event["reply"]:
                home = self.history.devices[event["device"]]["home"]
                camps = {self.history.devices[it]["home"] for it in self.shelters} - {home}
                dated = {it["camp"] for it in event["reply"]["news"] if it.get("age_s") is not None}
                owed = {it if districts[it] == districts[home] else f"{districts[it]} (district)" for it in camps}
                self.expect(84, owed <= dated, event, "gives no age for the news of", owed - dated)

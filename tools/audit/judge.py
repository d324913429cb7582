"""Holds a record of what clients sent and got back against the promises. It never looks at a device's disk.

A set of updates is an integer, with a bit for each write that a client sent.
"""

import collections
import dataclasses
import json

# After a fault in a camp, it may take this long for the camp to have a hub again.
UPSET_S = 25
AGE_SLACK_S = 5
# A handheld keeps the last 256 records that it showed. The rest of those allow for requests that overlap or go unanswered.
KEPT_RECORDS = 224
HOUR_S, YEAR_S = 3600, 365 * 86400


@dataclasses.dataclass
class Write:
    bit: int
    device: str
    disk: int
    began: float
    sent: dict
    record: str | None
    past: int = 0
    id: str | None = None
    answered: float | None = None
    replaced: list | None = None
    stage: str = "saved"
    shown: int = 0
    refused: bool = True
    clock_error_s: int = 0

    @property
    def values(self):
        return {**self.sent.get("fields", {}), **self.sent.get("set", {}), **dict.fromkeys(self.sent.get("unset", []))}


class Verdict:
    def __init__(self):
        self.cases, self.breaches = collections.Counter(), collections.defaultdict(list)
        self.observations = collections.defaultdict(list)

    def expect(self, promise, held, event, *details):
        self.cases[promise] += 1
        if not held:
            self.breaches[promise].append(f"line {event.get('line')}, {event.get('device')}: {details}")

    def report(self):
        for promise, cases in sorted(self.cases.items()):
            breaches = self.breaches.get(promise, [])
            print(f"{promise:82} {cases:7} {f'BROKEN {len(breaches)}' if breaches else 'held'}")
            for breach in breaches[:4]:
                print("     ", breach[:240])
        for hope, cases in sorted(self.observations.items()):
            print(f"{'not promised: ' + hope:82} {len(cases):7} {'so' if all(cases) else f'NOT SO {cases.count(False)}'}")
        return int(bool(self.breaches))


class Judge:
    def __init__(self, folder):
        with open(folder / "record.jsonl", encoding="utf-8") as lines:
            self.events = [{**json.loads(text), "line": line} for line, text in enumerate(lines, 1)]
        self.folder, self.verdict = folder, Verdict()
        self.expect = self.verdict.expect
        self.writes, self.by_id, self.by_record = {}, {}, collections.defaultdict(list)
        # What each disk and each client's session has written or shown, and that with all that it depends on.
        self.shown, self.past = collections.defaultdict(int), collections.defaultdict(int)
        self.fleet, self.camps, self.disks, self.upsets = {}, {}, collections.Counter(), []
        self.lost_at, self.revoked, self.orders = collections.defaultdict(list), {}, set()
        self.last_views, self.lasting = collections.defaultdict(dict), collections.defaultdict(dict)
        self.closing, self.released, self.fetched = False, {}, set()
        self.lately, self.flipped_at = collections.defaultdict(dict), {}
        # A revocation takes effect at some moment between the start of its command and the end.
        self.revoking = set()
        self.beyond_loans = {(event["device"], event["record"]) for event in self.events if event.get("beyond_loans")}
        releases = [event for event in self.events if event["what"] == "release" and not is_refused(event)]
        self.releasing = {(event["device"], event["record"]): event["began"] for event in reversed(releases)}
        for event in (it for it in self.events if it["what"] == "lost its disk"):
            self.lost_at[event["device"]].append(event["at"])
        self.learn_the_writes()
        self.find_the_vanished()

    def learn_the_writes(self):
        """A write may be shown before, or without, its own answer."""
        for event in sorted((it for it in self.events if it["what"] == "write"), key=lambda it: it["began"]):
            sent, reply = event["sent"], event["reply"]
            fresh = Write(1 << len(self.writes), event["device"], event["disk"], event["began"], sent, event["record"])
            write = self.writes.setdefault(sent["key"], fresh)
            write.refused &= is_refused(event)
            if "update" in reply and write.id:
                same = reply["update"] == write.id and reply["retried"]
                self.expect("3 a write sent again with its key does not apply twice", same, event, write.id, reply)
                self.by_id.setdefault(reply["update"], write)
            elif "update" in reply:
                self.expect("3 no update's id is used twice", reply["update"] not in self.by_id, event, reply)
                write.id, write.record = reply["update"], reply["record"]
                write.answered, write.replaced = event["at"], reply["replaced"]
                self.by_id[write.id] = write
        for view in (view for event in self.events for view in views_in(event)):
            for mark, (value, *_) in marks_in(view).items():
                if (write := self.writes.get(mark)) and not write.id:
                    write.id, write.record = value["by"], write.record or view["id"]
                    self.by_id[write.id] = write
        for write in self.writes.values():
            self.by_record[write.record].append(write)

    def run(self):
        starts = [(event["began"], self.began, event) for event in self.events if "began" in event]
        ends = [(event["at"], self.ended, event) for event in self.events]
        for _, step, event in sorted(starts + ends, key=lambda step: step[0]):
            step(event)
        self.check_the_end()
        self.check_the_logs()
        tally = collections.Counter(event["what"] for event in self.events)
        errors = collections.Counter(event.get("reply", {}).get("error") for event in self.events)
        print(dict(tally), dict(errors), f"{len(self.vanished)} unsafe writes went with their disks", sep="\n")
        return self.verdict.report()

    def began(self, event):
        """A client's token carries its past over the loss of a disk. Nothing carries another client's."""
        keys = event["client"], (event["device"], event["disk"])
        event["shown"] = self.shown[keys[0]] | self.shown[keys[1]]
        event["past"] = self.past[keys[0]] | self.past[keys[1]]
        if event["disk"] != self.disks[event["device"]] or any(
            event["began"] < at < event["at"] for at in self.lost_at[event["device"]]
        ):
            event["shown"], event["past"] = self.shown[keys[0]], self.past[keys[0]]
        if event["what"] == "write" and (write := self.writes[event["sent"]["key"]]).began == event["began"]:
            write.past = event["past"]
            write.shown = event["shown"]
            write.clock_error_s = self.fleet[write.device]["clock_error_s"]

    def remember(self, event, writes):
        for key in event["client"], (event["device"], event["disk"]):
            for write in writes:
                self.shown[key] |= write.bit
                self.past[key] |= write.bit | write.past

    def ended(self, event):
        device, reply = event.get("device"), event.get("reply", {})
        if "header" in event and "error" not in reply:
            alike = event["code"] < 300 and event["header"] and event["header"] == reply.get("session")
            self.expect("3 each reply has its session, in its body and its header", alike, event, event["what"])
        match event["what"]:
            case _ if "error" in reply:
                self.check_refusal(event, reply["error"])
            case "enrolled":
                self.fleet[device] = event
            case "clock set":
                self.fleet[device]["clock_error_s"] = event["clock_error_s"]
            case "moved" | "down" | "up":
                if self.fleet.get(device, {}).get("role") != "truck":
                    self.upsets += [(event["at"], camp) for camp in (self.camps.get(device), event.get("camp"))]
                self.camps[device] = event.get("camp", self.camps.get(device))
            case "lost its disk":
                self.disks[device] += 1
            case "bit flipped":
                self.flipped_at[device] = event["at"]
            case "revoking":
                self.revoking.add(device)
            case "revoked":
                self.revoked[device] = event["at"]
            case "new session":
                self.shown[event["client"]] = self.past[event["client"]] = 0
            case "expected":
                self.expect(event["promise"], event["held"], event, event["details"])
            case "observed":
                self.verdict.observations[event["hope"]].append(event["held"])
            case "closing":
                self.closing = True
            case "stopped by itself":
                self.expect("6 no device stops by itself", False, event, event["code"])
            case "command":
                self.expect(f"6 `floodline {event['words'][0]}` succeeds", not event["code"], event, event["said"])
            case "weighed":
                fits = event["bytes"] <= self.fleet[device]["capacity"]
                self.expect("2 a folder never holds more than its capacity", fits, event, event["bytes"])
            case "write":
                self.remember(event, [self.writes[event["sent"]["key"]]])
            case "stage":
                write, stages = self.by_id[event["update"]], ["saved", "custodied", "lasting"]
                write.stage = max(write.stage, reply["stage"], key=stages.index)
                if self.released.get(write.id, event["at"]) < event["began"]:
                    self.expect("3 only a custodied record can be released", reply["stage"] != "saved", event, write.id)
            case "release":
                self.released[event["record"]] = event["at"]
            case "read":
                self.check_read(event, reply)
            case "search":
                self.check_search(event, reply)
            case "list":
                for view in views_in(event):
                    self.check_view(event, view)
        if event["what"] == "down":
            self.expect("6 no device stops by itself", True, event)

    def is_shelter(self, device):
        return self.fleet[device]["role"] == "shelter"

    def is_calm(self, event):
        camp = self.camps[event["device"]]
        return not any(where == camp and at > event["began"] - UPSET_S for at, where in self.upsets)

    def check_refusal(self, event, error):
        device = event["device"]
        if error != "no answer":
            self.expect("6 a failure has a message", event["code"] >= 400 and event["reply"].get("message"), event)
        if event.get("refusal") in (error, "any"):
            pass
        elif error == "catching_up":
            harmed = self.lost_at[device] or device in self.flipped_at
            self.expect("3 only a device that lost a disk says 'catching up'", harmed, event)
        elif error == "full":
            own = [it for it in self.writes.values() if it.device == device and it.answered]
            size = sum(len(json.dumps(sent)) for sent in [event["sent"], *(it.sent for it in own)])
            self.expect("2 room is kept for own writes", size >= self.fleet[device]["capacity"] / 16, event, size)
        elif error == "not_written_here":
            write = self.by_id[event["update"]]
            promise = "1 a writer that kept its disk knows its write's stage" + self.despite_a_flip(write)
            self.expect(promise, write.disk < event["disk"], event, write.id)
        else:
            ordinary = error in ("no answer", "unavailable", "busy", "not_custodied")
            self.expect("6 no other refusal", ordinary, event, event["reply"])
        if self.closing and error != "not_written_here" and event["client"].endswith("z"):
            self.expect("4 in the end every device answers", False, event, error)

    def despite_a_flip(self, write):
        """A repair is known to forget stages. That has lines of its own, so that it hides no other breach."""
        return ", even after a flipped bit" if write.began < self.flipped_at.get(write.device, 0) else ""

    def own_writes(self, event, record):
        if self.releasing.get((event["device"], record), event["at"]) < event["at"]:
            return []
        return [
            write
            for write in self.by_record[record]
            if (write.device, write.disk) == (event["device"], event["disk"]) and write.bit & event["shown"]
        ]

    def check_read(self, event, view):
        device, record, there = event["device"], event["record"], "id" in view
        own = self.own_writes(event, record)
        if any(write.id == record for write in own):
            self.expect("3 a record that a device made stays readable there", there, event, record)
        elif own:
            others = sum(write.bit for write in self.by_record[record] if write not in own)
            which = "had shown" if event["shown"] & others else "had never shown"
            if event["disk"]:
                which = "may have shown from a lost disk"
            elif (device, record) in self.beyond_loans:
                which = "showed over 8,192 records ago"
            elif event.get("long_ago") and event["shown"] & others:
                which = "showed over 256 records ago"
            self.expect(f"3 a device can read its own edit, of a record that it {which}", there, event, record)
        if own and not there:
            listed = (view.get("own_edits") or {}).get("set", {})
            missing = [write.id for write in own if write.sent["key"] not in listed]
            self.expect("3 an unavailable record comes with the device's own edits", not missing, event, record, missing)
        self.check_kept(event, record, there)
        if self.is_shelter(device) and any(it.bit & event["past"] for it in self.by_record[record] if self.lives(it)):
            self.expect("3 a shelter shows every record in its past", there, event, record)
        if "subject_of" in event:
            circumstances = "at a shelter" if self.is_shelter(device) else "in a calm camp"
            if not self.is_shelter(device) and not self.is_calm(event):
                circumstances = "just after a fault or a move"
            self.expect(f"3 a sighting's subject is visible, {circumstances}", there, event, record)
        if there:
            complete = bool(view["kind"]) and not view["pending"]
            honest = view["id"] == record and (view["availability"] == "whole") == complete
            self.expect("5 whole and partial mean what they say", honest, event, record)
            self.check_view(event, view)
        if event.get("called_lasting"):
            self.lasting[record][device] = (event, view["availability"] == "whole" and not view["copy_of"])
        if event.get("fetch"):
            self.fetched.add((device, event["disk"], record))
        if self.closing and self.is_shelter(device) and (device, event["disk"], record) in self.fetched:
            if self.by_id[record].stage != "saved":
                self.expect("5 what a shelter has fetched arrives", view["availability"] == "whole", event, record)
        if self.closing:
            self.last_views[record][device] = event

    def check_kept(self, event, record, there):
        device, lately = event["device"], self.lately[event["device"], event["disk"]]
        if self.is_shelter(device) or self.fleet[device]["capacity"] < 32_000_000 or (device, record) in self.releasing:
            return
        if event["disk"] == self.disks[device] and record in lately and lately[record]["at"] < event["began"]:
            if how := {"read": "read", "search": "found", "list": "listed"}.get(lately[record]["how"]):
                self.expect(f"3 a handheld keeps a record that it lately {how}", there, event, record)

    def keep(self, event, view):
        """Subjects take up places among the records that are kept, whether or not they are read."""
        lately = self.lately[event["device"], event["disk"]]
        for record, how in (view["about"], "subject"), (view["id"], event["what"]):
            if record:
                before = lately.pop(record, None)
                firmer = before and (how == "subject" or before["how"] == "read")
                lately[record] = before if firmer else {"at": event["at"], "how": how}
        while len(lately) > KEPT_RECORDS:
            del lately[next(iter(lately))]

    def check_search(self, event, reply):
        create, listed = self.by_id[event["record"]], any(hit["record"] == event["record"] for hit in reply["hits"])
        if create in self.own_writes(event, create.id):
            self.expect("5 a search finds the device's own records", listed, event, create.id)
        elif reply["coverage"]["scope"] == "all_arrived" and create.bit & event["past"] and self.lives(create):
            self.expect("5 a search of all arrived records finds those in its past", listed, event, create.id)
        if self.closing and create.stage != "saved":
            self.expect("4 in the end every shelter finds every custodied name", listed, event, create.id)
        for view in views_in(event):
            self.check_view(event, view)

    def lives(self, write):
        return write.bit not in self.vanished

    def find_the_vanished(self):
        """Writes that no shelter has in the end. Only a loss or a revocation may explain that: see check_the_end."""
        closing = next(event["line"] for event in self.events if event["what"] == "closing")
        desks = {it["device"] for it in self.events if it.get("role") == "shelter"}
        at_the_end = (event for event in self.events[closing:] if event["device"] in desks)
        marks = {mark for event in at_the_end for view in views_in(event) for mark in marks_in(view)}
        self.vanished = {write.bit: write for mark, write in self.writes.items() if write.id and mark not in marks}

    def check_view(self, event, view):
        record, marks = view["id"], marks_in(view)
        included = [self.writes[mark] for mark in marks if mark in self.writes]
        real = len(included) == len(marks) == view["version"]["updates"] and all(
            write.record == record and write.began < event["at"] and [it["by"] for it in marks[mark]] == [write.id]
            for mark, write in zip(marks, included)
        )
        self.expect("5 a version is a set of real updates, each once", real, event, record)
        if not included:
            return
        self.expect("1 a write that was refused is never shown", not any(it.refused for it in included), event, record)
        bits = sum(write.bit for write in included)
        # Edits by writers who were never shown the record do not depend on it.
        blind = not view["kind"] and not any(write.shown & self.by_id[record].bit for write in included)
        for promise, owed in (
            ("3 a device shows its own writes, and never an older version", event["shown"]),
            ("3 nothing is shown without what it depends on", 0 if blind else event["past"] & ~event["shown"]),
        ):
            due = [it for it in self.by_record[record] if it.bit & owed and (self.lives(it) or not event["disk"])]
            if due:
                missing = [write.id for write in due if not write.bit & bits]
                self.expect(promise, not missing, event, record, missing)
        if view["kind"]:
            sent = self.by_id[record].sent
            faithful = (view["kind"], view["about"]) == (sent["kind"], sent["about"]) and self.by_id[record] in included
            self.expect("5 values are those that were sent", faithful, event, record)
        for field in {field for write in included for field in write.values} - {"quantity", *marks}:
            self.check_field(event, view, field, [write for write in included if field in write.values])
        if view["kind"] == "person":
            total = 1000 + sum(write.sent.get("add", {}).get("quantity", 0) for write in included)
            counts = [value["value"] for value in view["fields"].get("quantity", [])]
            self.expect("4 every amount counts, once", counts == [total], event, record, counts, total)
        self.check_age(event, view, included)
        self.remember(event, included)
        self.keep(event, view)

    def check_field(self, event, view, field, setters):
        values, details = view["fields"].get(field, []), (event, view["id"], field)
        replaced = {id for write in setters for id in write.replaced or []}
        standing = [write for write in setters if write.id not in replaced]
        if field in view["pending"]:
            self.expect("5 a pending field shows no stale value", not values, *details)
            own = self.own_writes(event, view["id"])
            if event["what"] == "read" and all(write in own for write in standing):
                self.expect("3 a device's own values are never pending", False, *details)
            return
        shown = [value["by"] for value in values]
        sent = {write.id: write.values[field] for write in standing}
        faithful = all(value["by"] in sent and value["value"] == sent[value["by"]] for value in values)
        self.expect("5 values are those that were sent", faithful, *details)
        seen = {id for write in setters for id in write.sent.get("seen", [])}
        if seen:
            self.expect("4 an edit replaces the values that it saw", not seen & set(shown), *details, seen & set(shown))
        # With no answer, there is no knowing what a write replaced. Removals alone leave nothing to show.
        if all(write.replaced is not None for write in setters) and any(it is not None for it in sent.values()):
            self.expect("4 no value is discarded unless replaced", set(sent) == set(shown), *details, list(sent), shown)
        for pair in zip(shown, shown[1:]):
            self.orders.add((field, *pair))
            self.expect("4 concurrent values have one order", (field, *pair[::-1]) not in self.orders, *details)
        for value in values:
            if value.get("revoked") or (self.closing and value["device"] in self.revoked):
                flagged = value["device"] in self.revoking and value.get("revoked")
                if event["device"] not in self.revoked:
                    self.expect("4 a revoked device's values are flagged, and no others", flagged, *details)

    def check_age(self, event, view, included):
        earliest = max(write.began for write in included)
        latest = max(write.answered or event["at"] for write in included)
        age = view["age"]
        errors = [write.clock_error_s for write in included]
        if self.fleet[event["device"]]["clock_error_s"] or any(errors):
            evident = not self.fleet[event["device"]]["clock_error_s"] and (max(errors) > HOUR_S or max(errors) < -YEAR_S)
            honest = age["seconds"] >= 0 and (age["clock_suspect"] or not evident)
            self.expect("5 with a wrong clock, an age is flagged and never negative", honest, event, view["id"], age)
            return
        right = event["began"] - latest - AGE_SLACK_S <= age["seconds"] <= event["at"] - earliest + AGE_SLACK_S
        self.expect("5 an age is right, and not flagged", right and not age["clock_suspect"], event, view["id"], age)

    def check_the_end(self):
        for write in (write for write in self.writes.values() if write.answered):
            self.check_fate(write)
        for record, reads in self.last_views.items():
            reads = {name: event for name, event in reads.items() if name not in self.revoked}
            views = {name: event["reply"] for name, event in reads.items() if "id" in event["reply"]}
            shelters = [name for name in reads if self.is_shelter(name)]
            if not (reference := next((views[name] for name in shelters if name in views), None)):
                continue
            for name in {*shelters, *views}:
                alike = name in views and are_alike(reference, views[name])
                self.expect("4 in the end all copies are identical", alike, reads[name], record)
            if all(write.stage != "saved" or self.is_safe(write) for write in self.by_record[record] if write.id):
                whole = [it for it in shelters if views.get(it, {}).get("availability") == "whole"]
                whole = [name for name in whole if not views[name]["copy_of"]]
                self.expect("4 in the end 3 shelters have each record whole", len(whole) >= 3, {}, record, whole)
        shelters = [name for name in self.fleet if self.is_shelter(name)]
        for record, visits in self.lasting.items():
            event = next(iter(visits.values()))[0]
            there = [name for name in shelters if self.fleet[name]["at"] < event["at"]]
            # A shelter that did not answer, or has lost a disk, may have been a holder.
            lacking = [name for name, (visit, holds) in visits.items() if not holds and not visit["disk"]]
            self.expect("1 when called lasting, 3 shelters have it", len(there) - len(lacking) >= 3, event, record)

    def is_safe(self, write):
        """Its writer has kept its disk and its place in the fleet."""
        return write.disk == self.disks[write.device] and write.device not in self.revoked

    def check_fate(self, write):
        where = {"device": write.device}
        if "seen" in write.sent:
            removals = {id for id in write.replaced if None in self.by_id[id].values.values()}
            fair = set(write.replaced) <= {*write.sent["seen"], *removals}
            self.expect("4 an edit replaces nothing that it had not seen", fair, where, write.id)
        if write.stage != "saved":
            self.expect("1 a custodied write survives the losses", self.lives(write), where, write.id)
        if write.device.startswith("island") and not self.is_safe(write):
            if write.answered + 120 < self.lost_at[write.device][0]:
                promise = "1 with no laptop, a write 2 minutes old survives its writer and one more"
                self.expect(promise, self.lives(write), where, write.id)
        if self.is_safe(write):
            waits = any(write.past & bit for bit in self.vanished)
            promise = "1 an acknowledged write reaches the shelters" + (", even if its past is gone" if waits else "")
            self.expect(promise, self.lives(write), where, write.id)
            if self.lives(write):
                promise = "1 in the end its writer calls it lasting" + self.despite_a_flip(write)
                self.expect(promise, write.stage == "lasting", where, write.id)
        elif write.began > self.revoked.get(write.device, float("inf")) + 2 * UPSET_S:
            self.expect("4 what a revoked device writes later is refused", not self.lives(write), where, write.id)

    def check_the_logs(self):
        words = {write.values["name"].split()[0] for write in self.writes.values() if "name" in write.values}
        for log in self.folder.glob("*.log"):
            text = log.read_text()
            clean = not any(word in text for word in ["Secret", "panicked", *words])
            self.expect("6 logs hold nothing from any record, and no panic", clean, {}, log.name)


def is_refused(event):
    """Surely so. After some failures, a request may or may not have been carried out."""
    return event["reply"].get("error") not in (None, "no answer", "unavailable", "disk_full")


def views_in(event):
    reply = event.get("reply", {})
    summaries = [hit["summary"] for hit in reply.get("hits", []) if hit["summary"]]
    return [view for view in ([reply] if "version" in reply else reply.get("records", summaries)) if not is_clerical(view)]


def is_clerical(view):
    """A clerk writes in bulk or at the command line, with no marks, so what its records hold is not judged here."""
    return {value["device"] for values in view["fields"].values() for value in values} == {"clerk"}


def marks_in(view):
    return {field: values for field, values in view["fields"].items() if field.startswith("m/")}


def are_alike(a, b):
    values = lambda view, other: {field: it for field, it in view["fields"].items() if field not in other["pending"]}
    return a["version"] == b["version"] and values(a, b) == values(b, a)


def judge(folder):
    return Judge(folder).run()

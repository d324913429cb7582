"""A person at a device, who writes, reads and searches without rest.

Every write also sets a field of its own, its mark. A view then says by itself just which updates it includes.
"""

import random
import time

from devices import Client

PATIENCE_S = 30


class Responder(Client):
    retries = True

    def __init__(self, flood, device, name):
        super().__init__(device, name)
        self.flood, self.random = flood, random.Random(f"{flood.seed} {name}")
        self.writes, self.made, self.unsettled, self.last_write, self.refused_since = 0, [], [], None, None

    def work(self):
        acts = [self.sight, self.report, self.edit, self.look, self.search, self.browse, self.ask_stage, self.resend]
        while not self.flood.quiet.wait(self.random.expovariate(4)) and not self.device.gone:
            self.random.choices(acts, [12, 1, 14, 30, 15, 2, 24, 2])[0]()

    def ask(self, *request, **details):
        reply = super().ask(*request, **details)
        if reply.get("error") == "catching_up":
            self.refused_since = self.refused_since or time.time()
            if self.session and time.time() - self.refused_since > PATIENCE_S:
                self.new_session()
        elif "error" not in reply:
            self.refused_since = None
        return reply

    def prose(self, most=600):
        return "Secret " + self.random.randbytes(self.random.randint(30, most)).hex()

    def write(self, record, body):
        self.writes += 1
        mark = body["key"] = f"m/{self.name}.{self.writes}"
        body.setdefault("set" if record else "fields", {})[mark] = 1
        request = ("write", "PATCH", f"/records/{record}", body) if record else ("write", "POST", "/records", body)
        disk = self.device.disks_lost
        reply = self.ask(*request, record=record)
        while self.retries and reply.get("error") in ("no answer", "unavailable") and not self.flood.quiet.wait(0.5):
            if self.device.gone or self.device.disks_lost != disk:
                break
            reply = self.ask(*request, record=record)
        if "update" in reply:
            self.last_write = request, record, disk
            self.unsettled.append((reply["update"], body.get("kind") == "sighting"))
        return reply

    def resend(self):
        if self.last_write and self.last_write[2] == self.device.disks_lost:
            self.ask(*self.last_write[0], record=self.last_write[1])

    def invent_name(self):
        syllables = lambda: "".join(self.random.choice("bdklmnprstv") + self.random.choice("aeiou") for _ in range(4))
        return f"{syllables()} {syllables()}".title()

    def create(self, kind, fields, about=None):
        name = self.invent_name()
        reply = self.write(None, {"kind": kind, "about": about, "fields": {"name": name, **fields}})
        if "record" in reply:
            self.made.append(reply["record"])
            self.flood.named.append((reply["record"], name))
        return reply.get("record")

    def sight(self):
        subject = self.shared() if self.random.random() < 0.6 else None
        shown = subject and self.read(subject).get("kind")
        self.create("sighting", {"status": "alive", "text": self.prose()}, subject if shown else None)

    def report(self):
        if record := self.create("person", {"status": "missing", "text": self.prose(), "quantity": 1000}):
            self.flood.shared.append(record)

    def shared(self):
        return self.random.choice(self.flood.shared[-40:] or [None])

    def edit(self):
        if not (record := self.shared()):
            return
        field = self.random.choice(["status", "text", "quantity"])
        view = self.read(record) if self.random.random() < 0.8 else {}
        if field == "quantity":
            body = {"add": {field: self.random.randint(-50, 50) or 1}}
        elif self.random.random() < 0.1:
            body = {"unset": [field]}
        else:
            body = {"set": {field: self.prose() if field == "text" else self.random.randbytes(4).hex()}}
        if "fields" in view and field != "quantity":
            body["seen"] = [value["by"] for value in view["fields"].get(field, [])]
        self.write(record, body)
        self.read(record)

    def any_named(self):
        return self.random.choice(self.flood.named[-self.random.choice([50, 500, 50000]) :] or [(None, None)])

    def look(self):
        record = self.shared() if self.random.random() < 0.5 else self.any_named()[0]
        view = self.read(record) if record else {}
        if view.get("about"):
            self.read(view["about"], subject_of=record)
        if view.get("kind") == "sighting" and view["pending"] and self.random.random() < 0.3:
            self.ask("read", "POST", f"/records/{record}/fetch", record=record, fetch=True)

    def search(self):
        record, name = self.any_named()
        if record:
            found = self.ask("search", "POST", "/search", {"name": name, "limit": 5}, record=record)
            for hit in [hit for hit in found.get("hits", []) if (hit["summary"] or {}).get("about")][:1]:
                self.read(hit["summary"]["about"], subject_of=hit["record"])

    def browse(self):
        after = self.shared()
        self.ask("list", "GET", "/records?kind=person&limit=4" + (f"&after={after}" if after else ""))

    def stage(self, update):
        return self.ask("stage", "GET", f"/updates/{update}/stage", update=update)

    def ask_stage(self):
        if not self.unsettled:
            return
        update, unedited = write = self.random.choice(self.unsettled[-self.random.choice([2, 1000]) :])
        if unedited and self.random.random() < 0.05:
            self.ask("release", "POST", f"/records/{update}/release", record=update)
        reply = self.stage(update)
        if reply.get("stage") == "lasting" or reply.get("error") == "not_written_here":
            self.unsettled.remove(write)
        if reply.get("stage") == "lasting" and unedited:
            self.flood.called_lasting.put(update)


class Clerk(Responder):
    """Works at the device called `clerk`. Its requests are recorded, and left to its scene to judge."""

    def __init__(self, flood, device, name):
        super().__init__(flood, device, name)
        self.filed = {}

    def ask(self, verb, *request, **details):
        return Client.ask(self, "clerical", *request, refusal="any", **details)

    def file(self, **fields):
        body = {"kind": "sighting", "fields": {"name": self.invent_name(), "status": "alive", **fields}}
        record = self.ask("write", "POST", "/records", body).get("record")
        self.filed[record] = body["fields"]
        return record


class Proofreader(Client):
    """Holds every view of a clerk's record against what was sent, since the judge cannot. Its refusals are judged as usual."""

    def __init__(self, clerk, device):
        super().__init__(device, f"{device.name}r")
        self.clerk = clerk

    def read(self, record):
        view, expect = self.ask("clerical", "GET", f"/records/{record}", record=record), self.clerk.flood.expect
        if "id" in view:
            honest = view["id"] == record and (view["availability"] == "whole") == (not view["pending"])
            expect("5 whole and partial mean what they say", honest, self, record)
            shown = {field: [(it["by"], it["value"]) for it in values] for field, values in view["fields"].items() if values}
            sent = {field: [(record, value)] for field, value in self.clerk.filed[record].items() if field not in view["pending"]}
            faithful = (view["kind"], view["version"]["updates"], shown) == ("sighting", 1, sent)
            expect("5 values are those that were sent", faithful, self, record)
        return view

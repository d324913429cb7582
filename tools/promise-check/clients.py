"""The people who use the devices. Every request and its reply go into the history.

Each write adds 1 to a field that is named after its retry key, its *tag*. A view therefore shows which writes it
includes, and how often each was applied, even if a write's answer never came.
"""

import random
import re
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from machine import Json, request, shell
from world import Device

IN_DOUBT = ("no_answer", "unavailable", "disk_full")
# An impatient client drops its session token after this many refusals in a row.
REFUSALS_BEFORE_NEW_SESSION = 25


def invent_word(rng: random.Random, syllables: int) -> str:
    return "".join(rng.choice("bdfgklmnprstvz") + rng.choice("aeiou") for _ in range(syllables))


def invent_name(rng: random.Random) -> str:
    return f"{invent_word(rng, 4)} {invent_word(rng, 4)}".title()


@dataclass
class Directory:
    """The ids and names that every client knows of, whether or not the records have reached its device."""

    records: list[str] = field(default_factory=list)
    names: list[str] = field(default_factory=list)
    editable: list[tuple[str, str]] = field(default_factory=list)
    missing: list[str] = field(default_factory=list)
    clients: list["Client"] = field(default_factory=list)


class Client:
    """Sends back its session token, and retries a write with the same key, as docs/api.md asks."""

    def __init__(self, directory: Directory, device: Device, label: str, impatient: bool = False) -> None:
        self.directory, self.device, self.world = directory, device, device.world
        self.name, self.impatient = f"{device.name}.{label}", impatient
        self.rng = self.world.rng(self.name)
        self.session, self.refusals, self.keys = "", 0, 0
        self.written: list[tuple[int, str, Json, Json]] = []
        self.shown: set[str] = set()
        self.labels: Json = {}
        directory.clients.append(self)

    def ask(self, what: str, method: str, path: str, body: Json | None = None, disk: int = -1, **more: Any) -> Json:
        start, disk = self.world.now(), self.device.disks_lost if disk < 0 else disk
        reply = self.device.call(method, path, body, self.session, disk)
        self.session = reply.pop("session", None) or self.session
        self.device.note(what, start=start, client=self.name, disk=disk, sent=body, reply=reply, **more, **self.labels)
        if reply.get("error") == "catching_up":
            self.refusals += 1
            if self.impatient and self.refusals % REFUSALS_BEFORE_NEW_SESSION == 0:
                self.session = ""
                self.device.note("new session", client=self.name)
        return reply

    def send(self, record: str, body: Json, disk: int, **more: Any) -> Json:
        method, path = ("PATCH", f"/records/{record}") if record else ("POST", "/records")
        return self.ask("write", method, path, body, disk, record=record, **more)

    def write(self, record: str, body: Json, **more: Any) -> Json:
        self.keys += 1
        tag = body["key"] = f"tag/{self.name}.{self.keys}"
        body.setdefault("add" if record else "fields", {})[tag] = 1
        disk = self.device.disks_lost
        reply = self.send(record, body, disk, **more)
        for _ in range(100):
            if reply.get("error") not in IN_DOUBT or disk != self.device.disks_lost:
                break
            time.sleep(0.4)
            reply = self.send(record, body, disk, **more)
        if "update" in reply:
            self.written.append((disk, record, body, reply))
        return reply

    def read(self, record: str, fetch: bool = False, **more: Any) -> Json:
        method, path = ("POST", f"/records/{record}/fetch") if fetch else ("GET", f"/records/{record}")
        view = self.ask("read", method, path, record=record, fetch=fetch, **more)
        if "version" in view:
            self.shown.add(record)
        if view.get("about") and not self.labels:
            self.read(view["about"], subject_of=record)
        return view

    def search(self, name: str, **more: Any) -> Json:
        return self.ask("search", "POST", "/search", {"name": name, "limit": 5}, **more)

    def stage(self, update: str) -> str:
        return str(self.ask("stage", "GET", f"/updates/{update}/stage", update=update).get("stage", ""))

    def list_all(self, kind: str) -> None:
        after = ""
        while True:
            page = self.ask("list", "GET", f"/records?kind={kind}&limit=100{after}", kind=kind, first=not after)
            if not page.get("next"):
                return
            after = f"&after={page['next']}"

    def prose(self) -> str:
        return " ".join(invent_word(self.rng, self.rng.randint(1, 4)) for _ in range(self.rng.randint(60, 400)))

    def recent(self, items: list[Any]) -> Any:
        """Mostly one of the latest few, so that some records are busy."""
        return self.rng.choice(items[-self.rng.choice([4, 30, len(items)]) :])

    def create(self, kind: str, fields: Json, about: str | None = None, **more: Any) -> str:
        record = str(self.write("", {"kind": kind, "about": about, "fields": fields}, **more).get("record", ""))
        if record:
            self.directory.records.append(record)
            if "name" in fields:
                self.directory.names.append(fields["name"])
        return record

    def sight(self) -> str:
        subject, kind = self.recent(self.directory.editable)
        is_about = kind == "person" and self.read(subject).get("kind")
        fields = {"name": invent_name(self.rng), "status": "alive"}
        if self.rng.random() < 0.75:
            fields["text"] = self.prose()
        return self.create("sighting", fields, subject if is_about else None)

    def open_record(self) -> None:
        kind = self.rng.choice(["person", "person", "supply", "roster"])
        fields: dict[str, Json] = {
            "person": {"name": invent_name(self.rng), "status": "missing", "text": self.prose()},
            "supply": {"item": invent_word(self.rng, 4), "quantity": 100_000},
            "roster": {"place": invent_word(self.rng, 4)},
        }
        if record := self.create(kind, fields[kind]):
            self.directory.editable.append((record, kind))

    def family(self) -> None:
        """Reports somebody missing, or logs a sighting of somebody whom another client has reported."""
        try:
            kind, name, status = "sighting", self.directory.missing.pop(-4), "alive"
        except IndexError:
            kind, name, status = "person", invent_name(self.rng), "missing"
        if self.create(kind, {"name": name, "status": status, "text": self.prose()}, family=True) and kind == "person":
            self.directory.missing.append(name)

    def edit(self) -> None:
        rng = self.rng
        record, kind = self.recent(self.directory.editable)
        view = self.read(record) if rng.random() < 0.9 else {}
        if "version" not in view and rng.random() < 0.8:
            return
        if kind == "supply":
            body: Json = {"add": {"quantity": -rng.randint(1, 99)}}
        else:
            choices: Json = {"place": invent_word(rng, 6), "text": self.prose(), "name": invent_name(rng)}
            if kind == "roster":
                notes = self.prose()[: rng.choice([10, 10, 400])]
                guest = {"name": invent_name(rng), "age": rng.randrange(90), "notes": notes}
                choices = {f"guest/{rng.randrange(6)}": guest}
            name, value = rng.choice(list(choices.items()))
            body = {"unset": [name]} if rng.random() < 0.1 else {"set": {name: value}}
            if "version" in view and name not in view["pending"] and rng.random() < 0.7:
                body |= {"seen": [it["by"] for it in view["fields"].get(name, [])], "version": view["version"]}
            if name not in ("place", "text"):
                self.directory.names.append(value if name == "name" else value["name"])
        self.write(record, body)
        self.read(record)

    def look(self) -> None:
        record = self.rng.choice([self.recent(self.directory.records), self.recent(self.directory.editable)[0]])
        if self.read(record).get("pending") and self.rng.random() < 0.7:
            self.read(record, fetch=True)

    def follow_up(self) -> None:
        """Asks for the stage of an earlier write, reads it, or sends it again."""
        if not self.written:
            return
        disk, record, body, reply = self.recent(self.written)
        self.stage(reply["update"])
        if self.rng.random() < 0.3:
            self.read(reply["record"])
        if self.rng.random() < 0.1 and disk == self.device.disks_lost:
            self.send(record, body, disk)

    def work(self, actions_per_s: float) -> None:
        weights: dict[Callable[[], object], int] = {
            self.sight: 10,
            self.open_record: 2,
            self.family: 3,
            self.edit: 20,
            self.look: 28,
            self.follow_up: 22,
            lambda: self.search(self.recent(self.directory.names)): 14,
            lambda: self.list_all(self.rng.choice(["supply", "roster"])): 1,
        }
        while not self.world.load_over.wait(self.rng.expovariate(actions_per_s)) and self.device.in_service:
            self.rng.choices(list(weights), list(weights.values()))[0]()


def browse(desk: Device, method: str, path: str, form: Json | None = None, source: str = "") -> tuple[int, str]:
    """A visitor has a `source` address of its own, and staff have the token."""
    host = desk.host(desk.disks_lost)
    headers = {"Origin": f"http://{host}", "Content-Type": "application/x-www-form-urlencoded"}
    headers |= {"Accept": "application/json"} if source else {"Authorization": f"Bearer {desk.token}"}
    return request(host, method, path, urllib.parse.urlencode(form or {}), headers, source)


def sometimes_cut_power(desk: Device, rng: random.Random) -> None:
    if rng.random() < 0.06 and desk.fault_lock.acquire(blocking=False):
        if desk.in_service:
            desk.kill(power_cut=True)
            desk.start()
        desk.fault_lock.release()


def visit(desk: Device, number: int) -> None:
    """Hands in drafts, and sends some twice. The power may fail just after the answer."""
    world, source = desk.world, f"10.1.{desk.index}.{100 + number}"
    rng = world.rng(f"visitor {source}")
    shell(f"ip address add {source}/24 dev client{desk.index}")
    while not world.load_over.wait(rng.uniform(3, 9)):
        form = {"form": "sighting", "name": invent_name(rng), "place": invent_word(rng, 5), "status": "injured"}
        form["key"] = rng.randbytes(8).hex()
        while not world.load_over.is_set():
            start = world.now()
            code, _ = browse(desk, "POST", "/visit", form, source)
            desk.note("draft", start=start, name=form["name"], place=form["place"], code=code)
            if code == 200:
                sometimes_cut_power(desk, rng)
                if rng.random() < 0.7:
                    break
            time.sleep(1)


def tray(desk: Device) -> list[tuple[str, str]]:
    """The name of each waiting item, with the path that accepts it."""
    card = r'<h2><bdi>(.*?)</bdi>.*?(/tray/[^"/]+/accept)'
    return re.findall(card, browse(desk, "GET", "/tray")[1], re.DOTALL)


def staff(desk: Device, number: int) -> None:
    """Accepts the items whose names are in the first half of the alphabet, and leaves the others in the tray."""
    rng = desk.world.rng(f"staff {desk.name} {number}")
    while not desk.world.load_over.wait(4):
        for name, path in tray(desk):
            if name < "N":
                start = desk.world.now()
                code, _ = browse(desk, "POST", path)
                desk.note("accept", start=start, name=name, code=code)
                sometimes_cut_power(desk, rng)

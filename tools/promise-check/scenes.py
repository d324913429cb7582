"""The load, the faults and the healing. Every scene adds its own losses to the same background of passing faults."""

import contextlib
import itertools
import json
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from clients import Client, Directory, invent_name, staff, tray, visit
from history import History
from judge import judge
from machine import shell, wait_for
from world import CAMPS, CAPACITIES, ROUTES, Device, World

BUSY_DEVICES = ("crag-desk", "crag-1", "mart-1", "moor-1", "quay-1")
POSTED_PHONES = ("crag-2", "mart-2", "quay-2", "moor-3", "barn-1")
# The hours that are skipped in each round of healing. The last round passes the ten days in docs/districts.md.
HEALING_HOURS = ((0, 0, 1, 1), (3, 7, 7), (20,) * 4, (45,) * 5)


class Scene:
    def __init__(self, world: World) -> None:
        self.world, self.devices, self.directory = world, world.devices, Directory()
        self.rng = world.rng("scene")

    def play(self, name: str) -> None:
        if name == "small":
            for device in self.devices.values():
                if device.role == "handheld":
                    device.capacity = self.rng.choice([1_000_000, 2_000_000, 4_000_000])
        self.begin()
        SCENES[name](self)
        self.world.load_over.set()
        self.world.join()
        self.heal()
        for device in self.world.living():
            device.kill()
            shell(f"cp -a {device.folder} {self.world.folder}/{device.name}")
        for device in self.devices.values():
            if (log := self.world.folder / f"{device.name}.log").exists():
                device.note("log", text=log.read_text(errors="replace"))

    def begin(self) -> None:
        world = self.world
        for device in self.devices.values():
            world.spawn(device.commission)
        world.join()
        for name in BUSY_DEVICES:
            founder = Client(self.directory, self.devices[name], "founder")
            founder.open_record()
            founder.sight()
        for device in world.living():
            if device.name not in ("crag-spare", "base"):
                self.employ(device)
        for name, number in itertools.product(("mart-desk", "tarn-desk"), range(2)):
            world.spawn(visit, self.devices[name], number)
            world.spawn(staff, self.devices[name], number)
        for name in ROUTES:
            world.spawn(self.drive, self.devices[name])
        faults = {self.crash: 4, self.stall: 6, self.cut_off: 6, self.post: 8, self.cut_uplink: 8, self.blackout: 40}
        if "base" in self.devices:
            faults |= {self.cut_uplink: 2, self.crash_headquarters: 25}
        if world.next_program != world.program:
            world.spawn(self.upgrade_half)
        for fault, mean_gap_s in faults.items():
            world.spawn(self.repeat, fault, mean_gap_s)

    def employ(self, device: Device) -> None:
        pace = 3 if device.name in BUSY_DEVICES else 0.2 if device.role == "truck" else 0.6
        for label in ("patient", "impatient"):
            self.world.spawn(Client(self.directory, device, label, impatient=label == "impatient").work, pace)

    def drive(self, truck: Device) -> None:
        rng, over = self.world.rng(truck.name), self.world.load_over
        for camp in itertools.cycle(self.world.routes[truck.name]):
            if camp not in self.world.closed_camps:
                truck.move(camp)
                over.wait(rng.uniform(0.2, 2) if rng.random() < 0.25 else rng.uniform(3, 6))
                truck.move("")
            if over.wait(rng.uniform(0.3, 1.5)):
                return

    def upgrade_half(self) -> None:
        """Every second device of each role is killed in turn, and comes back with the next program."""
        rng = self.world.rng("upgrades")
        chosen = [it for role in CAPACITIES for it in self.world.living(role)[rng.randrange(2) :: 2]]
        for device in rng.sample(chosen, len(chosen)):
            self.world.load_over.wait(rng.uniform(1, 4))
            with device.fault_lock:
                if device.in_service:
                    device.kill(power_cut=rng.random() < 0.5)
                    device.program = self.world.next_program
                    device.note("upgrade")
                    device.start()

    # Passing faults

    def repeat(self, fault: Callable[[random.Random], None], mean_gap_s: float) -> None:
        rng = self.world.rng(fault.__name__)
        while not self.world.load_over.wait(rng.uniform(0.5, 1.5) * mean_gap_s):
            fault(rng)

    @contextlib.contextmanager
    def claim(self, *wanted: Device) -> Iterator[list[Device]]:
        """Gives those of the devices that no other fault is using."""
        locked = [it for it in wanted if it.fault_lock.acquire(blocking=False)]
        try:
            yield [it for it in locked if it.in_service]
        finally:
            for device in locked:
                device.fault_lock.release()

    def any_device(self, rng: random.Random) -> Device:
        return rng.choice(self.world.living(rng.choice(["shelter", "handheld", "truck"])))

    def crash(self, rng: random.Random) -> None:
        with self.claim(self.any_device(rng)) as devices:
            for device in devices:
                device.kill(power_cut=rng.random() < 0.7)
                self.world.load_over.wait(rng.choice([0, 0, 1, 6]))
                device.start()

    def stall(self, rng: random.Random) -> None:
        with self.claim(self.any_device(rng)) as devices:
            for device in devices:
                device.pause()
                self.world.load_over.wait(rng.choice([0.5, 3, 12]))
                device.resume()

    def cut_off(self, rng: random.Random) -> None:
        with self.claim(rng.choice([it for it in self.world.living() if it.home])) as devices:
            for device in devices:
                camp = device.camp
                device.move("")
                self.world.load_over.wait(rng.choice([1, 5, 15]))
                device.move(camp)

    def post(self, rng: random.Random) -> None:
        with self.claim(self.devices[rng.choice(POSTED_PHONES)]) as phones:
            for phone in phones:
                phone.move(rng.choice([it for it in CAMPS if it not in self.world.closed_camps]))
                if rng.random() < 0.5:
                    phone.home = phone.camp

    def cut_uplink(self, rng: random.Random) -> None:
        number = rng.randrange(len(self.world.uplinks))
        self.world.set_uplink(number, up=False)
        self.world.load_over.wait(rng.choice([1, 5, 15]))
        self.world.set_uplink(number, up=True)

    def crash_headquarters(self, rng: random.Random) -> None:
        with self.claim(self.devices["base"]) as devices:
            for base in devices:
                base.note("linked", devices=len(base.call("GET", "/status").get("neighbours", [])))
                base.kill(power_cut=True)
                self.world.load_over.wait(rng.choice([0, 3]))
                base.start()

    def blackout(self, rng: random.Random) -> None:
        camp = rng.choice(["Crag", "Mart", "Quay", "Moor"])
        with self.claim(*(it for it in self.world.living() if it.camp == camp)) as devices:
            for device in devices:
                device.pause()
            for device in devices:
                device.kill(power_cut=True)
            for device in rng.sample(devices, len(devices)):
                device.start()

    # Scenes

    def surge(self, device: Device, seconds: float) -> None:
        client, deadline = Client(self.directory, device, "surge", impatient=True), time.monotonic() + seconds
        while time.monotonic() < deadline and not self.world.load_over.wait(0.15):
            client.sight()
            client.follow_up()

    def lose_two(self, shelter: Device, vehicle: Device) -> None:
        """One is wiped and the other rolled back, the shelter at the peak of a surge in its camp."""
        old = self.rng.choice([shelter, vehicle])
        time.sleep(25)
        old.back_up()
        for name in CAMPS[shelter.home][1].split()[:3]:
            self.world.spawn(self.surge, self.devices[name], 35)
        for device, delay_s in ((shelter, 25), (vehicle, self.rng.choice([0, 15]))):
            time.sleep(delay_s)
            self.ask_stages()
            device.lose_disk("roll back" if device is old else "wipe")
        time.sleep(35)

    def ask_stages(self) -> None:
        """Asks for the stage of every write, so that the losses which follow put as many marks to the test as can be."""

        def ask(device: Device) -> None:
            asker = Client(self.directory, device, f"asker{self.world.now()}")
            for update in self.updates_of(device):
                asker.stage(update)

        with self.claim(*self.world.living()) as devices, ThreadPoolExecutor(8) as pool:
            list(pool.map(ask, devices))

    def updates_of(self, device: Device) -> list[str]:
        written = [it for client in self.directory.clients if client.device is device for it in client.written]
        updates = [reply["update"] for disk, _, _, reply in written if disk == device.disks_lost]
        return sorted(updates, key=lambda it: int(it.split("-")[2]))

    def short(self) -> None:
        """A busy phone is wiped, in the middle of 40 seconds of load. `check.sh` plays this scene."""
        time.sleep(25)
        self.ask_stages()
        self.devices["mart-1"].lose_disk("wipe")
        time.sleep(15)

    def publisher(self) -> None:
        """A publisher loses its disk at peak load, and so does the only vehicle that crosses borders."""
        self.lose_two(self.devices["crag-desk"], self.devices["border-truck"])

    def rollback(self) -> None:
        """The headquarters, or else a shelter with an uplink, is rolled back as a busy phone is wiped."""
        old = self.devices.get("base") or self.devices["tarn-desk"]
        time.sleep(30)
        old.back_up()
        time.sleep(40)
        self.ask_stages()
        self.devices["mart-1"].lose_disk("wipe")
        old.lose_disk("roll back")
        time.sleep(40)

    def uplink(self) -> None:
        """A district's only shelter, which has a thin link, and its only truck lose their disks."""
        self.lose_two(self.devices["quay-desk"], self.devices["coast-truck"])

    def destroyed(self) -> None:
        """A publisher and a phone are destroyed as the phone's write is called custodied, and are declared lost."""
        time.sleep(60)
        camp = self.rng.choice(["crag", "mart"])
        victims = phone, desk = self.devices[f"{camp}-1"], self.devices[f"{camp}-desk"]
        with phone.fault_lock, desk.fault_lock:
            numbers = [it.call("GET", "/status")["device"] for it in victims]
            self.ask_stages()
            client = Client(self.directory, phone, "last")
            update = client.sight()
            wait_for(lambda: client.stage(update) != "saved", 60, 0.01)
            for device in victims:
                device.pause()
            for device in victims:
                device.lose_disk("destroy")
        time.sleep(15)
        self.rule("lost", numbers)
        time.sleep(20)

    def rule(self, ruling: str, numbers: list[int]) -> None:
        with (desk := self.devices["quay-desk"]).fault_lock:
            for number in numbers:
                desk.note(ruling, number=number)
                reply = desk.call("POST", f"/devices/{number}/{ruling}")
                assert "error" not in reply, reply

    def stranded(self) -> None:
        """A phone from another district joins a camp with no laptop and no vehicle. It is destroyed with the hub."""
        time.sleep(30)
        self.world.closed_camps.add("Moor")
        phones = [self.devices[it] for it in ("quay-1", "moor-1", "moor-2", "moor-3")]
        with contextlib.ExitStack() as locks:
            for phone in phones:
                locks.enter_context(phone.fault_lock)
            wait_for(lambda: self.devices["hills-truck"].camp != "Moor", 10)
            for phone in phones:
                phone.move("Moor")
            start = self.world.now()
            time.sleep(145)
            self.world.note("undisturbed", start=start, devices=[it.name for it in phones])
            statuses = {it: it.call("GET", "/status") for it in phones}
            victims = [phones[0], max(phones[1:], key=lambda it: statuses[it]["duty"] == "hub")]
            for phone in victims:
                phone.lose_disk("destroy")
        self.world.closed_camps.clear()
        self.rule("lost", [statuses[it]["device"] for it in victims])

    def flood(self) -> None:
        """Every phone, every vehicle and two shelters are wiped at once. What was called lasting must survive."""
        for _ in range(8):
            time.sleep(15)
            self.world.skip(1)
        victims = [it for it in self.world.living() if it.role != "shelter"]
        victims += self.rng.sample(self.world.living("shelter"), 2)
        with contextlib.ExitStack() as locks:
            for device in victims:
                locks.enter_context(device.fault_lock)
            self.ask_stages()
            for device in victims:
                device.pause()
            for device in victims:
                device.lose_disk("wipe")
        time.sleep(20)

    def days(self) -> None:
        """Four days pass under load. A publisher is away for three, and it and one other device then lose their disks."""
        desk = self.devices[self.rng.choice(["crag-desk", "mart-desk"])]
        other = self.rng.choice([it for it in self.world.living() if it is not desk])

        def pass_hours(hours: int) -> None:
            for _ in range(hours // 6):
                time.sleep(8)
                self.world.skip(6)

        pass_hours(12)
        desk.back_up()
        pass_hours(12)
        with desk.fault_lock:
            desk.kill(power_cut=True)
            pass_hours(66)
            desk.start()
        pass_hours(6)
        self.ask_stages()
        desk.lose_disk("roll back")
        other.lose_disk("wipe")
        pass_hours(12)

    def phones(self) -> None:
        """A phone that is posted between districts is rolled back, and a busy one is wiped."""
        time.sleep(30)
        (old := self.devices[self.rng.choice(POSTED_PHONES)]).back_up()
        time.sleep(50)
        self.ask_stages()
        old.lose_disk("roll back")
        self.devices[self.rng.choice(BUSY_DEVICES[1:])].lose_disk("wipe")
        time.sleep(50)

    def attrition(self) -> None:
        """Two shelters and six other devices lose their disks one after another, as the hours pass."""
        victims = self.rng.sample(self.world.living("shelter"), 2)
        victims += self.rng.sample(self.world.living("truck"), 2) + self.rng.sample(self.world.living("handheld"), 4)
        time.sleep(20)
        for device in victims:
            device.back_up()
        for device in self.rng.sample(victims, len(victims)):
            self.world.skip(self.rng.choice([0, 0.2, 2, 9]))
            time.sleep(self.rng.uniform(5, 20))
            self.ask_stages()
            device.lose_disk(self.rng.choice(["wipe", "roll back"]))
        time.sleep(15)

    def small(self) -> None:
        """Phones of 1 to 4 MB fill up. No disk is lost."""
        for name in BUSY_DEVICES:
            self.world.spawn(self.surge, self.devices[name], 40)
        time.sleep(110)

    def volunteers(self) -> None:
        """Six phones race for an invitation's three places, and go to work. Another district revokes one of them."""
        desk = self.devices["mart-desk"]
        *racers, late = (Device(self.world, f"volunteer-{it}", "handheld", "Mart") for it in range(7))
        time.sleep(15)

        def invite(places: int) -> str:
            code = str(json.loads(desk.run("invite", "--phones", str(places), "--json").stdout)["code"])
            desk.note("invitation", code=code, places=places)
            return code

        def join(phone: Device, code: str) -> bool:
            start, done = self.world.now(), phone.run("join", code, "--name", phone.name)
            phone.note("join", start=start, code=code, admitted=done.returncode == 0, said=done.stderr)
            return done.returncode == 0

        with desk.fault_lock:
            code, ended, unused = invite(3), invite(2), invite(2)
            desk.run("invite", "--end", ended).check_returncode()
            desk.note("invitation ended", code=ended)
            with ThreadPoolExecutor(7) as pool:
                admitted = list(pool.map(join, [*racers, late], [code] * len(racers) + [ended]))
            desk.kill(power_cut=True)
            desk.start()
            desk.note("invitation ended", code=unused)
            desk.note("members", names=[it["name"] for it in json.loads(desk.run("devices", "--json").stdout)])
            join(late, unused)
        joined = list(itertools.compress(racers, admitted))
        for phone, camp in zip(joined, ("Mart", "Tarn", "Dune"), strict=False):
            with phone.fault_lock:
                phone.commission()
                phone.home = camp
                phone.move(camp)
            self.employ(phone)
        time.sleep(50)
        with joined[0].fault_lock:
            number = joined[0].call("GET", "/status")["device"]
        self.rule("revoke", [number])
        time.sleep(30)

    # Healing

    def heal(self) -> None:
        world = self.world
        world.note("healing")
        for round_number, skips in enumerate(HEALING_HOURS, 1):
            self.connect(True)
            for hours in skips:
                world.skip(hours)
                world.tour(4)
            world.tour(6)
            # An idle phone may put off refreshing its cache, so somebody uses each one before it is cut off.
            for device in world.living():
                Client(self.directory, device, f"waker{round_number}").read(self.directory.records[0])
            self.connect(False)
            wait_for(self.phones_are_alone, 15, 0.5)
            for device in world.living():
                world.spawn(self.survey, device, round_number)
            world.join()
            verdict = judge(History.load(world.folder))
            print(f"After {world.skipped_s // 3600} h: {verdict.tally() or 'settled'}", flush=True)
            if not any(it.may_heal for it in verdict.violations):
                break
        self.probe_thin_link()

    def phones_are_alone(self) -> bool:
        return not any(it.call("GET", "/status").get("neighbours") for it in self.world.living("handheld"))

    def connect(self, up: bool) -> None:
        for device in self.world.living():
            device.move(device.home if up else "")
        for number in range(len(self.world.uplinks)):
            self.world.set_uplink(number, up)

    def survey(self, device: Device, round_number: int) -> None:
        """Asks a device for everything while it is alone, so that it answers from its own disk."""
        people = [it for it in self.directory.clients if it.device is device]
        client = Client(self.directory, device, f"survey{round_number}")
        client.labels = {"survey": round_number}
        client.ask("status", "GET", "/status")
        records = {reply["record"] for it in people for _, _, _, reply in it.written}
        records.update(*(sorted(it.shown)[:40] for it in people))
        for record in self.directory.records if device.role == "shelter" else sorted(records):
            client.read(record)
        for update in self.updates_of(device):
            client.stage(update)
        for person in people:
            if person.name.endswith(".patient"):
                person.read(self.directory.records[0], old_session=round_number)
        if device.role == "shelter":
            for kind in ("person", "sighting", "supply", "roster"):
                client.list_all(kind)
            for name in client.rng.sample(self.directory.names, 100):
                client.search(name)
            device.note("tray", survey=round_number, names=[name for name, _ in tray(device)])
            export = self.world.scratch / f"{device.name}.{round_number}.xml"
            device.run("export", "people", str(export))
            if export.exists():
                device.note("export", text=export.read_text())

    def probe_thin_link(self) -> None:
        """With no vehicle on the road, a sighting must cross the border by the thin link, and open there whole."""
        near, phone, far = (self.devices[it] for it in ("crag-desk", "crag-spare", "quay-desk"))
        if not near.in_service:
            return
        self.connect(True)
        writer, reader = Client(self.directory, phone, "probe"), Client(self.directory, far, "probe")
        time.sleep(10)
        name = invent_name(writer.rng)
        if not (record := writer.create("sighting", {"name": name, "text": writer.prose()})):
            return
        # docs/radio-links.md allows two intervals of up to 5 hours for the summary.
        for _ in range(14):
            time.sleep(6)
            found = any(hit["record"] == record for hit in reader.search(name).get("hits", []))
            if found and reader.read(record, fetch=True).get("availability") == "whole":
                break
            self.world.skip(1)
        reader.read(record, thin_link=True)
        writer.stage(record)


SCENES = {
    scene.__name__: scene
    for scene in (
        Scene.short,
        Scene.publisher,
        Scene.rollback,
        Scene.uplink,
        Scene.destroyed,
        Scene.stranded,
        Scene.flood,
        Scene.days,
        Scene.phones,
        Scene.attrition,
        Scene.small,
        Scene.volunteers,
    )
}

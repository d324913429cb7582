"""What befalls six camps and two trucks in three minutes, and the questions asked when it is over."""

import concurrent.futures
import itertools
import queue
import random
import signal
import subprocess
import threading
import time

from devices import Client, Device, Record, shell
from responder import Responder

SHELTERED = ["north", "south", "east", "hill"]
CAMPS = [*SHELTERED, "marsh"]
# No truck reaches the island, and nothing befalls it, until its hub and a keeper are destroyed.
ISLANDERS = [f"island-{n}" for n in range(1, 6)]
CAPACITY = {"handheld": 64_000_000, "shelter": 32_000_000_000, "truck": 8_000_000_000}
LOAD_S, DRAIN_S, PASS_S = 150, 100, 3.5


class Flood:
    clock_errors_s = {}
    capacities = {"small": 3_000_000}
    # Devices at which nobody works but the script.
    scripted = []

    def __init__(self, program, folder, seed):
        folder.mkdir(parents=True)
        self.program, self.folder, self.seed, self.random = program, folder, seed, random.Random(seed)
        self.record = Record(folder / "record.jsonl")
        self.devices, self.responders, self.threads = {}, [], []
        self.shared, self.named, self.called_lasting = [], [], queue.Queue()
        self.route = list(CAMPS)
        self.quiet, self.over = threading.Event(), threading.Event()

    def run(self):
        self.set_up()
        self.began = time.time()
        for task in (self.fill_the_small_disk, self.strike_at_random, self.visit_shelters):
            self.spawn(task)
        for task in (self.weigh_folders, lambda: self.drive("truck-1", 1), lambda: self.drive("truck-2", -1)):
            threading.Thread(target=task, daemon=True).start()
        self.lose_devices()
        self.wait_until(LOAD_S)
        self.finish()

    def finish(self):
        self.quiet.set()
        while self.threads:
            self.threads.pop().join()
        self.record.note("quiet")
        self.drain()
        self.close()

    def spawn(self, task):
        thread = threading.Thread(target=task, daemon=True)
        thread.start()
        self.threads.append(thread)

    def wait_until(self, seconds):
        time.sleep(max(0, self.began + seconds - time.time()))

    def coordinate(self, *words):
        subprocess.run([self.program, *words], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def fleet(self):
        fleet = [(f"{camp}-desk", "shelter", camp) for camp in SHELTERED]
        fleet += [(f"{camp}-{n}", "handheld", camp) for camp in CAMPS for n in range(1, 4 if camp in SHELTERED else 5)]
        fleet += [(name, "handheld", "island") for name in ISLANDERS]
        return fleet + [("small", "handheld", "marsh"), ("truck-1", "truck", ""), ("truck-2", "truck", "")]

    def set_up(self):
        fleet = self.fleet()
        (self.folder / "devices.csv").write_text("\n".join(map(",".join, [("name", "role", "camp"), *fleet])))
        self.coordinate("fleet", "create", "Audit")
        self.coordinate("enrol", "--csv", "devices.csv")
        for camp in SHELTERED:
            self.coordinate("delegate", f"{camp}-desk")
        shell("ip link set lo up")
        for camp in [*CAMPS, "island"]:
            shell(f"ip link add name {camp} up type bridge mcast_snooping 0")
        for name, role, camp in fleet:
            self.add(name, role, None if name == "small" else camp or None)

    def add(self, name, role, camp, code=None):
        device = Device(self, name, role, camp)
        if code:
            device.command("join", code, "--name", name)
        device.configure(self.capacities.get(name, CAPACITY[role]))
        device.copy_disk()
        device.start()
        self.devices[name] = device
        if role != "truck" and name not in self.scripted:
            for letter in "ab":
                self.responders.append(Responder(self, device, f"{name}{letter}"))
                self.spawn(self.responders[-1].work)
        return device

    def living(self, *roles):
        return [it for it in list(self.devices.values()) if not it.gone and (not roles or it.role in roles)]

    def drive(self, truck, direction):
        for stop in itertools.count(0, direction):
            self.devices[truck].move(self.route[stop % len(self.route)])
            if self.over.wait(PASS_S):
                return

    def weigh_folders(self):
        while not self.over.wait(0.05):
            for device in self.living("handheld"):
                if (size := device.bytes_on_disk()) > device.heaviest:
                    device.heaviest = size
                    device.note("weighed", bytes=size)

    def fill_the_small_disk(self):
        writer = Responder(self, self.devices["small"], "glutton")
        self.responders.append(writer)
        self.wait_until(20)
        while time.time() < self.began + 70:
            writer.create("sighting", {"text": writer.prose(15_000)})
            time.sleep(0.1)
        self.devices["small"].move("marsh")

    def visit_shelters(self):
        """Looks, as soon as a sighting is called lasting, at what each shelter has on its own disk."""
        visitors = {}
        while not self.quiet.is_set():
            try:
                record = self.called_lasting.get(timeout=0.5)
            except queue.Empty:
                continue
            for shelter in self.living("shelter"):
                visitors.setdefault(shelter, Client(shelter, f"{shelter.name}v")).read(record, called_lasting=True)

    def strike_at_random(self):
        def strike(device, fault, span, elsewhere):
            with device.busy:
                home = device.camp
                if device.gone or self.quiet.is_set():
                    return
                if fault == "kill":
                    device.stop()
                    time.sleep(span / 3)
                    device.start()
                elif fault == "pause":
                    device.pause(lambda: time.sleep(span))
                elif device.role != "truck" and device.name != "small":
                    device.move(elsewhere if fault == "walk" and device.role == "handheld" else None)
                    time.sleep(span * 1.5)
                    device.move(home)

        dice = random.Random(f"{self.seed} faults")
        self.wait_until(15)
        while not self.quiet.wait(dice.uniform(1, 4)):
            victims = self.living("shelter") if dice.random() < 0.25 else self.living()
            victim = dice.choice([it for it in victims if it.name not in ISLANDERS])
            fault = dice.choice(["kill", "kill", "pause", "cut", "walk"])
            blow = victim, fault, dice.uniform(0.5, 10), dice.choice(CAMPS)
            self.spawn(lambda blow=blow: strike(*blow))

    def lose_devices(self):
        """No camp loses more than two disks, and no more than two shelters are lost."""
        flooded, restored, robbed, spared = self.random.sample(SHELTERED, 4)
        wiped, rolled_back = self.random.sample([f"{restored}-desk", f"{restored}-1"], 2)
        steps = [
            (10, f"{spared}-desk", self.take_on_a_volunteer),
            (35, rolled_back, self.back_up),
            (35, f"{spared}-1", self.back_up),
            (45, "truck-1", Device.restore_disk),
            (55, rolled_back, Device.restore_disk),
            (65, "marsh-1", Device.restore_disk),
            (75, f"{spared}-1", Device.restore_disk),
            (80, f"{robbed}-desk", lambda desk: self.rule(desk, "revoke", f"{robbed}-3")),
            (95, wiped, Device.restore_disk),
            (105, f"{robbed}-1", Device.damage_disk),
            (130, f"{flooded}-2", Device.destroy),
            (130, f"{flooded}-desk", Device.destroy),
            (135, f"{spared}-desk", lambda desk: self.replace_laptop(desk, flooded)),
            (148, ISLANDERS[0], lambda _: self.flood_the_island()),
        ]
        for seconds, name, step in steps:
            self.wait_until(seconds)
            with self.devices[name].busy:
                step(self.devices[name])

    def take_on_a_volunteer(self, desk):
        invitation = Client(desk, f"{desk.name}i").ask("invite", "POST", "/invitations", {"seconds": 600})
        self.add("volunteer", "handheld", desk.camp, invitation["code"])

    def flood_the_island(self):
        islanders = [self.devices[name] for name in ISLANDERS]
        duty = lambda device: Client(device, f"{device.name}s").ask("status", "GET", "/status")["duty"]
        for device in sorted(islanders, key=duty)[:2]:
            device.destroy()
        self.route.append("island")

    def back_up(self, device):
        device.pause(device.copy_disk)

    def rule(self, desk, verb, name):
        time.sleep(1)
        if verb == "revoke":
            self.devices[name].note("revoking")
        desk.command(verb, name, "--yes")
        if verb == "revoke":
            self.devices[name].note("revoked")

    def replace_laptop(self, desk, camp):
        """As in step 8 of docs/deploy.md."""
        self.rule(desk, "lost", f"{camp}-desk")
        self.rule(desk, "lost", f"{camp}-2")
        (drive := self.folder / "usb").mkdir()
        desk.command("drive", "fill", drive)
        self.coordinate("enrol", "new-desk", "--role", "shelter", "--camp", camp)
        with (laptop := self.add("new-desk", "shelter", camp)).busy:
            time.sleep(2)
            laptop.command("drive", "take", drive)

    def drain(self):
        """Until nothing has changed for a round of the trucks."""
        clients = [Client(device, f"{device.name}s") for device in self.living()]
        deadline, before, steady_since = time.time() + DRAIN_S, None, 0
        while time.time() < deadline:
            statuses = [client.ask("status", "GET", "/status") for client in clients]
            now = [(status.get("entries"), status.get("not_lasting")) for status in statuses]
            if now != before:
                before, steady_since = now, time.time()
            if time.time() - steady_since > PASS_S * len(self.route):
                break
            time.sleep(2)

    def close(self):
        def question(device):
            responders = [it for it in self.responders if it.device is device]
            for responder in responders:
                for update, _ in responder.unsettled:
                    responder.stage(update)
            reader, dice = Client(device, f"{device.name}z"), random.Random(device.name)
            own = {record for it in responders for record in it.made}
            for record, name in self.named:
                if device.role == "shelter" or record in self.shared or record in own:
                    reader.read(record)
                if device.role == "shelter" and dice.random() < 0.2:
                    reader.ask("search", "POST", "/search", {"name": name, "limit": 1}, record=record)

        self.record.note("closing")
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(question, self.living("shelter", "handheld")))
        self.over.set()
        for device in self.living():
            device.stop(signal.SIGINT)
            device.command("verify")

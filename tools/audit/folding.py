"""Scenes aimed at the write-ahead log, at the moment when it is folded into the store, and at lost places in a camp's log."""

import subprocess
import time

from flood import SHELTERED
from mending import BLOCK, Battering, cut_short, flip_a_bit, lose_a_block, spoil
from responder import Proofreader
from scenes import is_whole, status


def lose_the_last_block(file, dice):
    spoil(file, dice, max(0, file.stat().st_size - 1) // BLOCK * BLOCK, BLOCK)


def lose_an_early_block(file, dice):
    """The log's own parity is among these, and its first commits, which are never left over from before a folding."""
    spoil(file, dice, dice.randrange(8) * BLOCK, BLOCK)


LOG_HARMS = lose_a_block, lose_a_block, lose_the_last_block, lose_an_early_block, flip_a_bit


class Logs(Battering):
    """Every device's log loses a block or a bit 12 times, after a kill or as it runs. Ana is alone. That may cost time, and no more."""

    def play(self, ana, bo):
        self.wait_for_hub(ana)
        self.wait_for_stage(ana, self.sighting(ana), "custodied", "lasting")
        ana.device.move(None)
        for person in ana, self.person("ana"), bo:
            self.spawn(person.work)
        self.wait_until(10)
        self.at_each(self.living(), self.batter)
        reader = self.person("ana")
        self.wait_for_all("1 a damaged log costs a lone device nothing", reader, list(ana.made), is_whole)
        ana.device.move("north")

    def batter(self, person, dice):
        device, log = person.device, person.device.folder / "store.db-wal"
        for _ in range(12):
            time.sleep(dice.uniform(1, 9))
            harm, running = dice.choice(LOG_HARMS), dice.random() < 0.3
            strike = lambda: log.stat().st_size and harm(log, dice)
            device.note("bit flipped", harm=harm.__name__, running=running, of=log.stat().st_size)
            if running:
                device.pause(strike)
                time.sleep(dice.uniform(0, 3))
            device.stop()
            if not running:
                strike()
            self.start_in_fits(person, dice)
            self.expect("1 a damaged log strands no write", not status(person).get("stranded"), person)


class Folding(Battering):
    """Ana and Bo write alone. `strace` kills each at a chosen write or sync of the store or its log, and then a block goes."""

    def play(self, ana, bo):
        for person in ana, bo:
            self.wait_for_hub(person)
            self.wait_for_stage(person, self.sighting(person), "custodied", "lasting")
            person.device.move(None)
        self.at_each([ana.device, bo.device], self.interrupt)
        for person in ana, bo:
            person.device.move("north")

    def interrupt(self, person, dice):
        device, store = person.device, person.device.folder / "store.db"
        log = store.with_name("store.db-wal")
        person.retries = False
        for _ in range(100):
            file, calls, latest = dice.choice(
                [(store, "pwrite64", 60), (store, "pwrite64", 8), (store, "fsync,fdatasync", 3), (log, "pwrite64", 20), (log, "fsync,fdatasync", 5)]
            )
            kill = f"inject={calls}:signal=KILL:when={dice.randint(1, latest)}"
            trace = ["strace", "-f", "-o", "/dev/null", "-p", str(device.process.pid), "-P", file, "-e", f"trace={calls}", "-e", kill]
            with subprocess.Popen(trace, stderr=subprocess.DEVNULL) as tracer:
                while tracer.poll() is None:
                    person.create("sighting", {"status": "alive", "text": person.prose()})
            self.expect("0 the kill falls where it was aimed", device.process.wait() == -9, person, kill)
            device.note("down")
            harmed = dice.choice([store, store, log])
            device.note("bit flipped", killed_in=file.name, at_call=kill, harmed=harmed.name)
            (lose_a_block if harmed == store else dice.choice(LOG_HARMS[:4]))(harmed, dice)
            self.start_in_fits(person, dice)
            promise = "1 a kill in a folding or a sync, and a lost block, cost a lone device nothing"
            self.wait_for_all(promise, person, person.made[-20:], is_whole)
            self.expect("1 light damage strands no write", not status(person).get("stranded"), person)


class Gap(Battering):
    """The north's laptop is destroyed while the only truck to have met it is wrecked. Its camp goes on writing."""

    def play(self, ana, bo):
        desk, truck = self.person("north-desk"), self.devices["truck"]
        for person in ana, bo:
            self.spawn(person.work)
        self.wait_until(20)
        self.send_truck(["north"])
        records = [self.sighting(desk) for _ in range(100)]
        self.wait_for_stage(desk, records[-1], "custodied", "lasting")
        self.wait_until(40)
        self.send_truck([])
        desk.device.destroy()
        truck.stop()
        store = truck.folder / "store.db"
        self.random.choice([cut_short, lose_blocks])(self.random.choice([store, store.with_name("store.db-wal")]), self.random)
        truck.disks_lost += 1
        truck.note("lost its disk")
        truck.start()
        # What is left of the truck's log reaches the other shelters before the camp's own does.
        self.send_truck(SHELTERED[1:])
        self.rule(self.devices["hill-desk"], "lost", "north-desk")
        self.wait_until(60)
        self.send_truck(SHELTERED)
        for camp in SHELTERED[1:]:
            shelter = self.person(f"{camp}-desk")
            self.wait_for_all("1 a custodied write is not left behind a lost place", shelter, records, is_whole)


def lose_blocks(file, dice):
    for _ in range(5):
        lose_a_block(file, dice)


class Washout(Battering):
    """All the north is destroyed. A truck has its clerk's writes, and no other camp has heard of them yet."""

    scripted = ["ana", "bo", "clerk", "north-desk", "north-1", "north-2"]

    def fleet(self):
        return list({name: (name, role, camp) for name, role, camp in reversed(super().fleet())}.values())

    def play(self, ana, bo):
        clerk, desk, truck = self.clerk(), self.person("north-desk"), self.person("truck")
        self.wait_for_hub(clerk)
        self.wait_for_stage(clerk, clerk.file(), "lasting")
        self.send_truck([])
        records = [clerk.file(text=text) for text in [clerk.prose() for _ in range(300)]]
        self.wait_for_stage(clerk, records[-1], "custodied")
        self.send_truck(["north"])
        self.wait_for("4 a truck takes a camp's news", truck, lambda: status(truck)["entries"] >= status(desk)["entries"])
        time.sleep(5)
        north = [device for device in self.living("shelter", "handheld") if device.camp == "north"]
        for device in north:
            device.destroy()
        self.restart(truck)
        for device in north:
            self.rule(self.devices["hill-desk"], "lost", device.name)
        self.send_truck(SHELTERED[1:])
        for camp in SHELTERED[1:]:
            shelter = Proofreader(clerk, self.devices[f"{camp}-desk"])
            self.wait_for_all("1 what a truck took outlives its whole camp", shelter, records, is_whole)

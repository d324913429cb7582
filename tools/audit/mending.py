"""Scenes in which stores are damaged in the middle of their work, and their devices killed again as they mend them."""

import concurrent.futures
import random
import time

from scenes import Scene, Wanderer, is_whole, status

BLOCK = 4096
# Where a small store keeps its pages' parity, and how far apart two pages of one stripe are.
PARITY, STRIDE = slice(2 * BLOCK, 6 * BLOCK), 15 * 1024


def spoil(file, dice, at, length):
    with open(file, "r+b") as opened:
        opened.seek(at)
        opened.write(dice.choice([bytes, dice.randbytes])(max(0, min(length, file.stat().st_size - at))))


def lose_a_block(file, dice):
    spoil(file, dice, dice.randrange(0, file.stat().st_size or 1, BLOCK), BLOCK)


def lose_a_run_of_rows(file, dice):
    if (size := file.stat().st_size) > PARITY.stop:
        spoil(file, dice, dice.randrange(PARITY.stop, size), dice.randint(1, 14_000))


def lose_two_of_a_stripe(file, dice):
    first = dice.randrange(PARITY.stop, max(file.stat().st_size - STRIDE, PARITY.stop + 1))
    for at in first, first + STRIDE:
        spoil(file, dice, at, 100)


def flip_a_bit(file, dice):
    with open(file, "r+b") as opened:
        opened.seek(at := dice.randrange(file.stat().st_size))
        [byte] = opened.read(1)
        opened.seek(at)
        opened.write(bytes([byte ^ 1 << dice.randrange(8)]))


def cut_short(file, dice):
    with open(file, "r+b") as opened:
        opened.truncate(dice.randrange(file.stat().st_size or 1))


class Battering(Scene):
    def at_each(self, devices, task):
        with concurrent.futures.ThreadPoolExecutor(len(devices)) as pool:
            list(pool.map(lambda it: task(self.person(it.name), random.Random(f"{self.seed} {it.name}")), devices))

    def start_in_fits(self, person, dice):
        """Mending takes some tens of milliseconds."""
        person.device.start()
        while dice.random() < 0.6:
            time.sleep(dice.uniform(0, 0.06))
            person.device.stop()
            person.device.start()
        self.wait_to_answer(person)


class Mending(Battering):
    """Every device takes light damage 12 times, after a kill or as it runs. Ana is alone. That may cost time, and no more."""

    def play(self, ana, bo):
        self.wait_for_hub(ana)
        self.wait_for_stage(ana, self.sighting(ana), "custodied", "lasting")
        ana.device.move(None)
        for person in ana, self.person("ana"), self.person("ana"), bo:
            self.spawn(person.work)
        self.wait_until(10)
        self.at_each(self.living(), self.batter)
        reader = self.person("ana")
        self.wait_for_all("1 light damage costs a lone device nothing, even between kills", reader, list(ana.made), is_whole)
        ana.device.move("north")

    def batter(self, person, dice):
        device, store = person.device, person.device.folder / "store.db"
        for _ in range(12):
            time.sleep(dice.uniform(1, 12))
            harm = dice.choice([lose_a_block, lose_a_block, lose_a_run_of_rows]) if device.role == "handheld" else flip_a_bit
            running = dice.random() < 0.3
            device.note("bit flipped", harm=harm.__name__, running=running)
            if running:
                device.pause(lambda: harm(store, dice))
                time.sleep(dice.uniform(0, 3))
            device.stop()
            if not running:
                harm(store, dice)
            self.start_in_fits(person, dice)
            self.expect("1 light damage strands no write", not status(person).get("stranded"), person)


class Wreckage(Battering):
    """Bo and the north's laptop take damage that is past mending. That is a lost disk each time, but never a wrong answer."""

    def play(self, ana, bo):
        for person in ana, bo, self.person("bo"):
            self.spawn(person.work)
        self.wait_until(10)
        self.at_each([bo.device, self.devices["north-desk"]], self.wreck)

    def wreck(self, person, dice):
        device, store = person.device, person.device.folder / "store.db"
        log = store.with_name("store.db-wal")
        harms = [(lose_a_block, log), (cut_short, log), (cut_short, store), (lose_two_of_a_stripe, store)]
        if device.role == "handheld":
            harms += [(self.with_stale_parity, store)] * 3
        for harm, file in dice.sample(harms, len(harms)):
            time.sleep(dice.uniform(8, 16))
            self.expect("6 a damaged device answers again", status(person).get("error") != "no answer", person)
            if harm == self.with_stale_parity:
                harm = harm(person, store)
            device.stop()
            harm(file, dice)
            device.disks_lost += 1
            device.note("lost its disk", harm=harm.__name__, file=file.name)
            self.start_in_fits(person, dice)

    def with_stale_parity(self, person, store):
        """As a power cut may leave it: sound in itself, but of the pages as they were one sync ago."""
        stale = store.read_bytes()[PARITY]
        person.new_session()
        self.wait_for("0 the parity moves on", person, lambda: self.sighting(person) and store.read_bytes()[PARITY] != stale)

        def lose_a_block_of_stale_stripes(file, dice):
            with open(file, "r+b") as opened:
                opened.seek(PARITY.start)
                opened.write(stale)
            lose_a_block(file, dice)

        return lose_a_block_of_stale_stripes


class Hasty(Wanderer):
    """Ana wanders ahead of her hub, and keeps telling her device to carry on. Nothing is lost, so nothing may go back."""

    def search(self, person, record, limit):
        person.ask("carry on", "POST", "/carry-on", refusal="any")
        self.expect("3 with nothing given up, no device has shown what is lost", not status(person).get("has_shown_lost"), person)
        return super().search(person, record, limit)

"""Scenes of damage that should cost no write at all."""

import threading
import time

from scenes import Scene, is_whole, status

# The first byte of a page says what it is, in SQLite's format.
INNER_PAGE_KINDS = 2, 5


def page_size(store):
    return int.from_bytes(store[16:18], "big")


class Parity(Scene):
    """Ana has just lost her hub, and Bo is alone and full. Each loses a page with the only copy of some writes."""

    capacities = {"bo": 3_000_000}

    def play(self, ana, bo):
        desk = self.person("north-desk")
        for person in ana, bo, ana, ana:
            self.wait_for_hub(person)
            self.wait_for_stage(person, self.sighting(person), "custodied", "lasting")
            person.device.move(None)
            records = self.fill(bo) if person is bo else [self.sighting(ana) for _ in range(self.random.randint(40, 150))]
            name = dict(self.named)[self.random.choice(records[-30:-10])]
            with person.device.opened_up() as store:
                size = page_size(store)
                page = person.device.in_clear().index(name.encode()) // size * size
                store[page : page + size] = self.random.choice([bytes, self.random.randbytes])(size)
            self.wait_to_answer(person)
            which = "lone, full" if person is bo else "lone"
            self.wait_for_all(f"1 a {which} device reads all its writes after losing a page", person, records, is_whole)
            self.expect("1 a lost page strands no write", not status(person).get("stranded"), person)
            person.device.move("north")
            self.wait_for_all("1 a write's only copy outlives a lost page", desk, records, is_whole)

    def fill(self, person):
        records = []
        for most in 4000, 300:
            while record := person.create("sighting", {"text": person.prose(most)}):
                records.append(record)
        return records


class Blocks(Scene):
    """A clerk has 80 writes on one disk only. Each page of that is overwritten in turn, and then each block of 4 KB."""

    scripted = [*Scene.scripted, "clerk"]

    def play(self, ana, bo):
        clerk = self.clerk()
        clerk.device.move(None)
        self.restart(clerk)
        for _ in range(80):
            clerk.file(text=clerk.prose())
        with clerk.device.opened_up() as store:
            intact = bytes(store)
        self.wait_to_answer(clerk)
        for what, size in ("page", page_size(intact)), ("block of 4 KB", 4096):
            # The roots of the store's trees come first, and nothing is promised of those.
            for at in range(4096, len(intact) - size + 1, size):
                self.try_disk(clerk, intact[:at] + self.random.randbytes(size) + intact[at + size :])
                now = status(clerk)
                kept = now.get("uncustodied") == 80 and not now.get("stranded")
                self.expect(f"1 only copies outlive any one lost {what}", kept, clerk, at, now.get("stranded"))
        self.try_disk(clerk, intact)
        clerk.device.move("north")

    def try_disk(self, clerk, disk):
        with clerk.device.opened_up() as store:
            store[:] = disk
            (clerk.device.folder / "store.mark").unlink(missing_ok=True)
        self.wait_for("6 a device starts", clerk, lambda: "error" not in status(clerk))


class Bits(Scene):
    """Bits flip on busy devices of every role, and on Ana's while she is alone. That may cost time, and no more."""

    def play(self, ana, bo):
        self.wait_for_hub(ana)
        ana.device.move(None)
        others = threading.Thread(target=self.flip_the_others)
        others.start()
        records = []
        for _ in range(12):
            records += [self.sighting(ana) for _ in range(60)]
            self.flip(ana.device)
            self.wait_to_answer(ana)
            self.wait_for_all("1 a flipped bit costs a lone device nothing", ana, records, is_whole)
        others.join()
        ana.device.move("north")

    def flip_the_others(self):
        for device in self.living():
            if device.name not in self.scripted:
                time.sleep(4)
                self.flip(device)

    def flip(self, device):
        """Half are in the head of an inner page, where one bit can hide every row beneath it."""
        with device.opened_up(harmless=True) as store:
            pages = range(0, len(store), page_size(store))[1:]
            inner = [page for page in pages if store[page] in INNER_PAGE_KINDS]
            aimed = inner and self.random.random() < 0.5
            at = self.random.choice(inner) + self.random.randrange(16) if aimed else self.random.randrange(len(store))
            store[at] ^= 1 << self.random.randrange(8)
            device.note("flipping", byte=at, of=len(store))

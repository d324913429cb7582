"""Scenes in which a flood of news from a clerk in the south, or a camp's own burst of writes, crowds out what matters."""

import base64
import concurrent.futures
import subprocess
import time

from devices import shell
from flood import CAMPS, SHELTERED
from scenes import Scene, is_whole, status


class Crowding(Scene):
    scripted = ["ana", "bo", "clerk"]

    def fleet(self):
        return [(name, role, "south" if name == "clerk" else camp) for name, role, camp in super().fleet()]

    def make_news(self, records, details):
        """Short values travel with a summary, and these compress by only a quarter."""
        clerk, south = self.clerk(), self.person("south-desk")
        self.wait_for_hub(clerk)
        for _ in range(records):
            clerk.file(**{f"d{n}": base64.b64encode(clerk.random.randbytes(30)).decode() for n in range(details)})
        self.wait_for("1 a clerk's writes become custodied", clerk, lambda: status(clerk).get("uncustodied") == 0)
        self.wait_to_show(south, last := self.sighting(south))
        return last

    def carry_news(self, last, person):
        self.send_truck(["south", "south", "south", "east"])
        self.wait_to_show(self.person("east-desk"), last)
        self.send_truck([person.device.camp])
        self.wait_to_show(person, last)


class Backlog(Crowding):
    """The north's keepers have minutes of news to take. Two minutes after Ana writes, she and the laptop are destroyed."""

    def play(self, ana, bo):
        self.wait_for_hub(ana)
        self.wait_for_stage(ana, self.sighting(ana), "lasting")
        self.send_truck([])
        last = self.make_news(600, 200)
        members = [it for it in self.living("handheld") if it.camp == "north"]
        for device in members:
            device.throttle("120kbit")
        self.carry_news(last, desk := self.person("north-desk"))
        self.send_truck([])
        records = [self.sighting(ana) for _ in range(10)]
        time.sleep(120)
        ana.device.note("backlog", entries={it.name: status(self.person(it.name)).get("entries") for it in [desk.device, *members]})
        ana.device.destroy()
        desk.device.destroy()
        for device in members:
            device.throttle("1gbit")
        far = self.person("hill-desk")
        for name in "ana", "north-desk":
            self.rule(far.device, "lost", name)
        self.send_truck(["north", "north", "north", "hill", "hill", "south", "east"])
        self.wait_for_all("1 behind a backlog, a write is still on 3 disks in 2 minutes", far, records, is_whole)


class Errand(Crowding):
    """Small handhelds with no laptop send for old records, and nobody looks until more news than fits has come."""

    scripted = [*Crowding.scripted, "cy"]
    capacities = dict.fromkeys(["ana", "bo", "cy"], 2_000_000)
    last_route = CAMPS

    def fleet(self):
        return [(name, role, "marsh" if name in self.capacities else camp) for name, role, camp in super().fleet()]

    def play(self, ana, bo):
        south, tour = self.person("south-desk"), ["marsh", "south", "marsh", "east", "hill", "north"]
        searched, fetched, unasked, witness = ([self.sighting(south) for _ in range(3)] for _ in range(4))
        self.crowd_out(south, ana, bo, tour)
        self.expect_crowded_out(bo, [*searched, *fetched])
        for record in searched:
            body = {"name": dict(self.named)[record], "limit": 1, "send_out": True}
            bo.ask("search", "POST", "/search", body, record=record)
        for record in *fetched, *witness:
            bo.ask("read", "POST", f"/records/{record}/fetch", record=record)
        # Bo must not see them yet, or he would keep copies of his own.
        self.wait_for_all("5 what a camp with no laptop sends for arrives", ana, [*witness, *fetched], is_whole)
        self.crowd_out(south, ana, bo, tour)
        for record in *searched, *fetched:
            self.expect("5 a record that was sent for outlasts the news that follows", "id" in bo.read(record), bo, record)
        for record in fetched:
            self.expect("5 so does its long text", is_whole(bo.read(record)), bo, record)
        self.expect_crowded_out(bo, unasked)

    def crowd_out(self, south, ana, bo, tour):
        """Brings news until a record has gone that is newer than all that the camp has now."""
        self.send_truck(SHELTERED)
        # A record that is read is kept, so each of these can tell just once whether enough news has come.
        canaries = [self.sighting(south) for _ in range(3)]
        self.wait_for_stage(south, canaries[-1], "lasting")
        for canary in canaries:
            self.bring_news(ana, tour)
            if is_unavailable(bo.read(canary)):
                break
        self.expect_crowded_out(bo, [canary])

    def bring_news(self, person, tour):
        self.send_truck(SHELTERED)
        last = self.make_news(4000, 1)
        self.wait_to_show(self.person("hill-desk"), last)
        self.send_truck(tour)
        is_there = lambda: person.ask("search", "POST", "/search", query, record=last).get("hits", [{}])[:1]
        query = {"name": dict(self.named)[last], "limit": 1}
        self.wait_for("4 news reaches a camp with no laptop", person, lambda: [it.get("record") for it in is_there()] == [last])

    def expect_crowded_out(self, person, records):
        for record in records:
            self.expect("0 the scene crowds out what nobody sent for", is_unavailable(person.read(record)), person, record)


def is_unavailable(view):
    return view.get("availability") == "unavailable_here"


class Burst(Scene):
    """Two camps each share one radio of 250 kbit/s. Two minutes after a burst of 30 KB writes, the writer and its hub are destroyed.

    The north has a laptop and its usual work. The marsh has no laptop, and six handhelds that are otherwise idle.
    """

    marsh = [f"marsh-{n}" for n in range(1, 7)]
    scripted = [*Scene.scripted, *marsh]
    last_route = CAMPS
    counts = 36, 54

    def fleet(self):
        return [(name, role, "marsh" if name in self.marsh else camp) for name, role, camp in super().fleet()]

    def play(self, ana, bo):
        self.send_truck([])
        people = [self.person(name) for name in self.marsh]
        is_hub = lambda person: status(person).get("duty") == "hub"
        self.wait_for("6 a camp with no laptop chooses one hub", people[0], lambda: sum(map(is_hub, people)) == 1)
        time.sleep(10)
        [hub] = filter(is_hub, people)
        writer = self.random.choice([it for it in people if it is not hub])
        for person in ana, writer:
            self.wait_for_hub(person)
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            bursts = list(pool.map(self.burst, (ana, writer), (self.devices["north-desk"], hub.device), self.counts))
        far = self.person("hill-desk")
        for name in "ana", "north-desk", writer.device.name, hub.device.name:
            self.rule(far.device, "lost", name)
        self.send_truck(CAMPS)
        for records, camp in zip(bursts, ("a busy camp", "a camp with no laptop")):
            self.wait_for_all(f"1 on a congested radio, a write is on 3 disks in 2 minutes, in {camp}", far, records, is_whole)

    def burst(self, writer, hub, count):
        camp = hub.camp
        shell(f"ip link add name air-{camp} up type ifb; tc qdisc add dev air-{camp} root tbf rate 250kbit burst 16k latency 200ms")
        for device in (it for it in self.living() if it.camp == camp):
            shell(f"""tc qdisc add dev radio{device.port} ingress
                nsenter --net=/proc/{device.namespace.pid}/ns/net ip link set wlan0 gso_max_segs 1
                tc filter add dev radio{device.port} parent ffff: u32 match u32 0 0 action mirred egress redirect dev air-{camp}""")
        records = [writer.create("sighting", {"text": self.text(writer.random)}) for _ in range(count)]
        self.expect("0 every write of the burst is taken", all(records), writer)
        time.sleep(120)
        for device in writer.device, hub:
            device.destroy()
        air = subprocess.run(["tc", "-s", "qdisc", "show", "dev", f"air-{camp}"], capture_output=True, text=True)
        hub.note("radio", carried=air.stdout)
        shell(f"tc qdisc del dev air-{camp} root")
        return records

    def text(self, dice):
        """30,000 bytes, which compress to three quarters."""
        return base64.b64encode(dice.randbytes(22_500)).decode()


class Noise(Burst):
    """The same, with text that does not compress. Two crossings of the marsh's writes take 115 of the 120 seconds."""

    def text(self, dice):
        """30,000 bytes of UTF-8, in which every byte that it allows is about as common as any other."""
        ranges = range(0x80), range(0x80, 0x800), [*range(0x800, 0xD800), *range(0xE000, 0x10000)], range(0x10000, 0x110000)
        text = "".join(chr(dice.choice(it)) for it in dice.choices(ranges, [128, 30, 16, 5], k=30_000))
        return text.encode()[:30_000].decode(errors="ignore")


class Hiss(Noise):
    """The same, with only as many in the marsh as leave 30 seconds to spare."""

    counts = 36, 42

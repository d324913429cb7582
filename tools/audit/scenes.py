"""Short scenes, each aimed at promises that random faults seldom reach. The other devices go on working meanwhile.

The judge holds a scene's whole record against every promise, as well as against what the scene itself expects.
"""

import threading
import time

from devices import Client
from flood import PASS_S, SHELTERED, Flood
from responder import Clerk, Responder

# Only for what must happen in the end: a busy machine may take long, but never for ever.
PATIENCE_S = 120


class Scene(Flood):
    """Four camps, each of a laptop and two handhelds, and a truck. Ana and Bo start in the north."""

    scripted = ["ana", "bo"]
    last_route = SHELTERED

    def fleet(self):
        fleet = [(f"{camp}-desk", "shelter", camp) for camp in SHELTERED]
        fleet += [(f"{camp}-{n}", "handheld", camp) for camp in SHELTERED for n in (1, 2)]
        return fleet + [(name, "handheld", "north") for name in self.scripted] + [("truck", "truck", "")]

    def run(self):
        self.set_up()
        self.began, self.route, self.steering = time.time(), list(SHELTERED), threading.Lock()
        threading.Thread(target=self.tour, daemon=True).start()
        threading.Thread(target=self.weigh_folders, daemon=True).start()
        self.spawn(self.visit_shelters)
        self.play(self.person("ana"), self.person("bo"))
        self.send_truck(self.last_route)
        self.finish()

    def tour(self):
        stop = 0
        while not self.over.wait(PASS_S):
            with self.steering:
                stop += 1
                self.devices["truck"].move(self.route[stop % len(self.route)])

    def send_truck(self, route):
        with self.steering:
            self.route = list(route) or [None]
            self.devices["truck"].move(self.route[0])

    def person(self, device):
        self.responders.append(Responder(self, self.devices[device], f"{device}p{len(self.responders)}"))
        return self.responders[-1]

    def clerk(self):
        return Clerk(self, self.devices["clerk"], "clerk")

    def expect(self, promise, held, person, *details):
        person.device.note("expected", promise=promise, held=bool(held), details=details)

    def observe(self, hope, held, person, *details):
        """For what no document promises. It is counted and printed, but fails no run."""
        person.device.note("observed", hope=hope, held=bool(held), details=details)

    def wait_for(self, promise, person, condition):
        self.expect(promise, comes_true(condition), person)

    def wait_for_all(self, promise, person, records, condition):
        deadline = time.time() + PATIENCE_S
        for record in records:
            while not (held := condition(person.read(record))) and time.time() < deadline:
                time.sleep(0.1)
            self.expect(promise, held, person, record)

    def wait_to_show(self, person, record, availability=("whole", "partial")):
        shows = lambda: person.read(record).get("availability") in availability
        self.wait_for("4 news reaches a camp that a truck visits", person, shows)

    def wait_for_stage(self, person, update, *stages):
        self.wait_for(f"1 a write becomes {stages[0]}", person, lambda: person.stage(update).get("stage") in stages)

    def wait_for_hub(self, person):
        joined = lambda: status(person).get("duty") in ("member", "keeper") and status(person).get("neighbours")
        self.wait_for("6 a handheld joins the camp that it is in", person, joined)

    def restart(self, person):
        person.device.stop()
        person.device.start()
        self.wait_to_answer(person)

    def wait_to_answer(self, person):
        self.wait_for("6 a device starts", person, lambda: status(person).get("error") != "no answer")

    def sighting(self, person, about=None):
        return person.create("sighting", {"status": "alive", "text": person.prose()}, about)

    def report(self, person):
        return person.create("person", {"status": "missing", "text": person.prose(), "quantity": 1000})


def comes_true(condition):
    deadline = time.time() + PATIENCE_S
    while not (held := condition()) and time.time() < deadline:
        time.sleep(0.1)
    return held


def status(client):
    return client.ask("status", "GET", "/status")


def is_whole(view):
    return view.get("availability") == "whole"


class Wanderer(Scene):
    """Ana reads much, is cut off and restarted, and then walks to a camp that has heard none of it."""

    def play(self, ana, bo):
        self.wait_for_hub(bo)
        old, stale = self.report(bo), self.report(bo)
        south = self.person("south-desk")
        self.wait_to_show(south, stale)
        self.send_truck([])
        parted = time.time()
        bo.write(stale, {"set": {"status": "found"}})
        filler = [self.sighting(bo) for _ in range(300)]
        people = [self.report(bo) for _ in range(50)]
        sightings = [self.sighting(bo, person) for person in people * 2]
        found, unseen = [self.sighting(bo) for _ in range(10)], self.report(bo)
        self.wait_to_show(self.person("north-desk"), unseen)
        self.wait_to_show(ana, old)
        for record in [*filler, *sightings, stale]:
            self.wait_to_show(ana, record)
        for record in found:
            self.search(ana, record, limit=1)

        def look_again():
            for record in sightings:
                ana.read(record)
                ana.read(people[sightings.index(record) % len(people)], subject_of=record)
            for record in [*found, stale]:
                ana.read(record)
            self.search(ana, stale, limit=1)
            for record in self.random.sample(people, 5):
                ana.write(record, {"set": {"status": "alive"}, "add": {"quantity": 1}})
                ana.read(record)
                self.expect("3 a sighting's subject is kept with it", "id" in ana.read(record), ana, record)
                ana.read(own := self.sighting(ana, record))
                ana.read(record, subject_of=own)
            return own

        ana.device.move(None)
        self.restart(ana)
        look_again()
        for record in old, unseen:
            ana.write(record, {"set": {"status": "injured"}})
            ana.read(record, long_ago=True)
        self.restart(ana)
        ana.read(old, long_ago=True)
        self.expect("5 a record never shown reads as partial", ana.read(unseen).get("availability") == "partial", ana)
        scope = self.search(ana, filler[0], limit=1)["coverage"]["scope"]
        self.expect("5 a lone handheld does not claim all arrived records", scope != "all_arrived", ana, scope)

        ana.device.move("south")
        self.wait_for_hub(ana)
        for _ in range(3):
            own = look_again()
            for record in own, stale, *self.random.sample(people, 10):
                if about := south.read(record).get("about"):
                    south.read(about, subject_of=record)
            self.search(ana, filler[0], limit=1)
            self.restart(ana)
            self.wait_for_hub(ana)
        # The truck may have been passing on news as it left, but none that was written after that.
        least = time.time() - parted - 5
        ages = {it["camp"]: it.get("age_s") for it in self.search(south, stale, limit=1)["coverage"]["news"]}
        self.expect("5 news is never called fresher than it is", ages["east"] is None or ages["east"] >= least, south, ages)
        self.send_truck(SHELTERED)
        self.wait_to_show(south, own)
        self.wait_to_show(ana, old)

    def search(self, person, record, limit):
        return person.ask("search", "POST", "/search", {"name": dict(self.named)[record], "limit": limit}, record=record)


class Revocation(Scene):
    """The north's laptop revokes Ana, loses its disk, and revokes Bo before it has heard of its first ruling."""

    def play(self, ana, bo):
        desk, far = self.person("north-desk"), self.person("hill-desk")
        before = {person: self.sighting(person) for person in (ana, bo)}
        for record in before.values():
            self.wait_to_show(far, record)
        refusal = self.person("north-1").ask("rule", "POST", "/devices/1/revoke", refusal="not_a_shelter")
        self.expect("6 only a shelter revokes", refusal.get("error") == "not_a_shelter", ana, refusal)
        # With an odd seed the disk comes back old, and with an even one empty.
        if self.seed % 2:
            self.back_up(desk.device)
        self.rule(desk.device, "revoke", "ana")
        self.restart(desk)
        self.expect("4 a revocation survives a kill", is_flagged(desk, before[ana]), desk)
        self.wait_for("4 a revocation reaches every shelter", far, lambda: is_flagged(far, before[ana]))
        ana.device.move(None)
        bo.device.move(None)
        desk.device.move(None)
        desk.device.restore_disk()
        self.wait_to_answer(desk)
        bo.device.note("revoking")
        desk.device.command("--new-session", "revoke", "bo", "--yes")
        bo.device.note("revoked")
        desk.device.move("north")
        for camp in SHELTERED:
            shelter = self.person(f"{camp}-desk")
            both = lambda: all(is_flagged(shelter, record) for record in before.values())
            self.wait_for("4 rulings from before and after a lost disk both stand", shelter, both)
        self.wait_for("4 a revocation reaches a handheld", far, lambda: is_flagged(self.person("north-2"), before[bo]))

        later = [self.sighting(person) for person in (ana, bo)]
        news = self.sighting(far)
        for camp in "north", "south":
            for person in ana, bo:
                person.device.move(camp)
            self.wait_to_show(self.person(f"{camp}-desk"), news)
            # A camp with no hub would take 15 seconds to choose one.
            time.sleep(20)
            for person, record in zip((ana, bo), later):
                self.expect("4 a revoked device gets no news", "id" not in person.read(news), person)
                self.expect("4 a revoked device gets no receipts", person.stage(record).get("stage") == "saved", person)
        for shelter in (self.person(f"{camp}-desk") for camp in SHELTERED):
            for record in later:
                self.expect("4 what a revoked device writes later is refused", "id" not in shelter.read(record), shelter)


def is_flagged(person, record):
    return any(value.get("revoked") for value in person.read(record).get("fields", {}).get("name", []))


class Repair(Scene):
    """Ana's store is damaged while she is alone. Bo's disk, and then the laptop's, are rolled back in their camp."""

    def play(self, ana, bo):
        self.wait_for_hub(ana)
        self.wait_for_stage(ana, self.sighting(ana), "custodied", "lasting")
        ana.device.move(None)
        self.write_and_retry(ana, 1500)
        sent = self.write_and_retry(ana, 200)
        ana.device.damage_disk(self.random.choice(sent)[0]["fields"]["name"])
        self.wait_to_answer(ana)
        self.wait_for("6 a damaged store is noticed", ana, lambda: "damaged" in open(ana.device.log.name).read())
        ana.new_session()
        kept = self.write_and_retry(ana, 50)
        self.restart(ana)
        self.retry(ana, kept)
        ana.device.move("north")
        desk = self.person("north-desk")
        self.wait_to_show(desk, kept[-1][1])
        self.wait_for("6 a damaged store hands in its writes", ana, lambda: "id" in desk.read(sent[-1][1]))
        for _, record in sent:
            self.expect("1 damage to one write loses none", "id" in desk.read(record), ana, record)
        self.retry(ana, sent)

        for person in bo, desk:
            self.back_up(person.device)
            self.wait_for_stage(person, record := self.sighting(person), "lasting")
            person.device.restore_disk()
            # A client with no token. Until the device meets a peer, it cannot know that it is behind.
            stranger = self.person(person.device.name)
            self.wait_for("6 a device starts", stranger, lambda: status(stranger).get("neighbours"))
            for _ in range(50):
                reply = stranger.read(record)
                held = "id" in reply or reply.get("error") == "catching_up"
                self.expect("3 with no token, a device is held to what its peers remember", held, stranger, reply)
            self.wait_to_show(person, record)

    def write_and_retry(self, person, count):
        sent = []
        for _ in range(count):
            if record := self.sighting(person):
                sent.append((person.last_write[0][3], record))
        self.restart(person)
        self.retry(person, sent[-50:])
        return sent

    def retry(self, person, sent):
        for body, record in sent:
            other = {**body, "fields": {"name": "Somebody Else"}}
            reply = person.ask("write", "POST", "/records", self.random.choice([body, other]), record=None)
            same = reply.get("retried") and reply["update"] == record
            self.expect("3 a used key gets the first write back, whatever is sent", same, person, record, reply)


class Marks(Scene):
    """No mark comes before its holders, and the devices that it rests on are destroyed as soon as it does."""

    def play(self, ana, bo):
        self.send_truck([])
        desk, (one, two) = self.devices["north-desk"], (self.devices[f"north-{n}"] for n in (1, 2))
        for device in bo.device, one, two:
            device.move("marsh")
        pair, no_laptop = self.sighting(ana), self.sighting(bo)
        self.wait_to_show(self.person("north-desk"), pair)
        (drive := self.folder / "usb").mkdir()
        desk.command("drive", "fill", drive)
        self.stays(ana, pair, "saved", "1 two devices and a drive are not custody")
        refusal = ana.ask("release", "POST", f"/records/{pair}/release", record=pair)
        self.expect("3 only a custodied record can be released", refusal.get("error") == "not_custodied", ana)
        self.stays(bo, no_laptop, "saved", "1 three handhelds are not custody")
        for device in bo.device, one, two:
            device.move("north")
        self.wait_for_hub(bo)
        self.wait_for_stage(ana, record := self.sighting(ana), "custodied")
        self.send_truck(["north", "south"])
        self.wait_to_show(self.person("south-desk"), record, ["whole", "partial"])
        self.stays(ana, record, "custodied", "1 two shelters are not lasting")

        self.send_truck([])
        last = [self.sighting(ana, record) for _ in range(20)]
        self.wait_for_stage(ana, last[-1], "custodied")
        ana.device.destroy()
        desk.destroy()
        self.send_truck(SHELTERED)
        far = self.person("hill-desk")
        for name in "ana", "north-desk":
            self.rule(far.device, "lost", name)
        for shelter in (self.person(f"{camp}-desk") for camp in SHELTERED[1:]):
            self.wait_to_show(shelter, last[-1], ["whole"])

    def stays(self, person, update, stage, promise):
        for _ in range(20):
            self.expect(promise, (now := person.stage(update).get("stage")) == stage, person, now)
            time.sleep(1)


class Clocks(Scene):
    """A handheld is years slow, another hours fast, and a laptop a day fast, while devices fail at random."""

    clock_errors_s = {"south-1": -2 * 366 * 86400, "north-1": 3 * 3600, "east-desk": 86400}

    def play(self, ana, bo):
        self.spawn(self.strike_at_random)
        self.wait_until(70)

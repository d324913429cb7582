"""Scenes of what a handheld can still show with no hub, and of what a device may do while it is catching up."""

import concurrent.futures
import time

from flood import SHELTERED
from scenes import PATIENCE_S, Scene, comes_true, is_flagged, is_whole, status

HOUR_S, DAY_S = 3600, 86400
LOANS = 8192
TRUCK_BYTES_A_SECOND = 2_000_000 // 8


class Lending(Scene):
    """A device counts only the hours that it runs. Days pass both ways here: running, and switched off."""

    def show_and_forget(self, bo, desk, count):
        """He is shown that many records and writes one, loses his disk, catches up, and walks off."""
        self.wait_for_hub(bo)
        records = [self.report(desk) for _ in range(count)]
        self.wait_for_all("4 news reaches a handheld", bo, records, is_shown)
        self.wait_for_stage(bo, own := self.sighting(bo), "custodied", "lasting")
        bo.device.restore_disk()
        self.wait_to_show(bo, own)
        bo.device.move(None)
        return records, own

    def switch_off(self, person, seconds):
        person.device.stop()
        person.device.set_clock(person.device.clock_error_s + seconds)
        person.device.start()
        self.wait_to_answer(person)

    def free_the_clocks(self, person):
        """Until its next start. The kernel knows nothing of it, so timed waits oversleep, and it takes a request to wake the device."""
        person.device.stop()
        person.device.start(movable_clocks=True)
        self.wait_to_answer(person)

    def let_time_pass(self, person, seconds):
        """The device runs, an hour at a step, until its clock is this far ahead of the others'."""
        device = person.device
        while device.clock_error_s < seconds:
            device.set_clock(device.clock_error_s + HOUR_S)
            for _ in range(2):
                time.sleep(0.05)
                self.expect("6 a device answers as the hours pass", "error" not in status(person), person)

    def expect_days_passed(self, person, unshown):
        """No loan is promised to end. But unless one does, the scene has not tested what it means to."""
        for record in unshown:
            self.expect("0 the days pass for what is not shown", is_unavailable(person.read(record)), person, record)


class Hoard(Lending):
    """Ana reads 3,000 records, and Bo lists more than he can keep. They lose their hub, and edit the oldest. For her, days pass."""

    # A sixteenth of Bo's disk has room for all his loans.
    capacities = {"bo": 256_000_000}

    def play(self, ana, bo):
        desk = self.person("north-desk")
        for person in ana, bo:
            self.wait_for_hub(person)
        subjects = [self.report(desk) for _ in range(20)]
        about = {self.sighting(desk, subject): subject for subject in subjects}
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            batches = pool.map(self.file_in_bulk, [self.person("north-desk") for _ in range(4)])
        records = [record for batch in batches for record in batch]
        hers = [*about, *records[:3000]]
        for record in hers:
            self.wait_to_show(ana, record)
        shown, bulk = self.list_all(bo), set(records)
        # A few hundred places are left for what he is shown before he parts.
        his, oldest = [it for it in shown[300 - LOANS :] if it in bulk], [it for it in shown if it in bulk][:3]

        # Both come to depend on these edits, and neither is shown them.
        for record in *subjects, *hers[20:400:2], *his[:400:2]:
            desk.write(record, {"set": {"status": "moved"}})
        news = self.sighting(desk)
        for person in ana, bo:
            self.wait_to_show(person, news)
            person.device.note("parting", duty=status(person).get("duty"))
            person.device.move(None)
            self.restart(person)
        self.wait_for_all("3 with no hub, a handheld shows the last 8,192 records", bo, his[100::7], is_shown)
        self.edit(bo, his[:100])
        self.edit(bo, oldest, beyond_loans=True)

        self.free_the_clocks(ana)
        self.let_time_pass(ana, DAY_S - HOUR_S)
        self.wait_for_all("3 with no hub, a handheld shows the records of the last day", ana, hers[200::7], is_shown)
        self.switch_off(ana, DAY_S - HOUR_S)
        self.wait_for_all("3 and it does after 23 hours switched off", ana, hers[200::7], is_shown)
        self.free_the_clocks(ana)
        self.let_time_pass(ana, 6 * DAY_S)
        self.expect_days_passed(ana, hers[500:520])
        self.edit(ana, [*hers[20:120], *subjects[:10]])
        self.write_about(ana, subjects[10:])
        self.switch_off(ana, 4 * DAY_S)
        self.edit(ana, hers[120:190])
        self.write_about(ana, hers[190:200])
        for person in ana, bo:
            self.restart(person)
        for person, edited in (ana, hers[20:190]), (bo, his[:100]):
            self.wait_for_all("3 an old record that was edited outlives a kill", person, edited, is_shown)
            person.device.move(self.random.choice(SHELTERED))
        self.wait_for_all("3 a record that was no longer kept comes back with a hub", bo, oldest, is_shown)

    def file_in_bulk(self, person):
        return [person.create("sighting", {"status": "alive"}) for _ in range(LOANS // 4 + 100)]

    def list_all(self, person):
        """Every sighting and its subject, in the order in which each was last shown."""
        shown, after = {}, ""
        while page := person.ask("list", "GET", f"/records?kind=sighting&limit=100{after}")["records"]:
            for record in filter(None, (it for view in page for it in (view["about"], view["id"]))):
                shown[record] = shown.pop(record, None)
            after = f"&after={page[-1]['id']}"
        return list(shown)

    def edit(self, person, records, **details):
        for record in records:
            person.write(record, {"set": {"status": "injured"}})
            person.read(record, long_ago=True, **details)

    def write_about(self, person, subjects):
        for subject in subjects:
            person.read(own := self.sighting(person, subject))
            person.read(subject, subject_of=own)


class Renewal(Lending):
    """Ana and Bo are shown the same records every 23 hours, with no hub but Bo's on the first day. They run for four days, are killed daily for four, and are off for four."""

    def play(self, ana, bo):
        desk = self.person("north-desk")
        # They come late, so that the camp has its keepers, and they have only loans.
        for person in ana, bo:
            person.device.move(None)
        time.sleep(60)
        forgotten, read, found, subjects = ([self.report(desk) for _ in range(20)] for _ in range(4))
        listed = [desk.create("supply", {"text": desk.prose()}) for _ in range(20)]
        read += [self.sighting(desk, subject) for subject in subjects] + [self.sighting(desk) for _ in range(300)]
        for person in ana, bo:
            person.device.move("north")
            self.wait_for_hub(person)
            self.wait_for_all("4 news reaches a handheld", person, [*forgotten, *found, *listed, *read], is_shown)
        ana.device.move(None)
        for person in ana, bo:
            self.free_the_clocks(person)
        for day in 1, 2, 3, 4:
            for person in ana, bo:
                self.let_time_pass(person, day * (DAY_S - HOUR_S))
                if person.device.camp:
                    self.wait_for_hub(person)
                self.show_again(person, read, found, listed)
                if (person, day) == (bo, 2):
                    # He last read these 46 hours ago. Only the first day's searches and list can have kept them.
                    for how, records in ("search", found), ("list", listed):
                        for record in records:
                            self.expect(f"3 a {how} with a hub renews a loan's day", is_shown(bo.read(record)), bo, record)
                person.device.note("parting", duty=status(person).get("duty"))
                person.device.move(None)
        for person in ana, bo:
            self.expect_subjects(person, subjects)
            self.expect_days_passed(person, forgotten)
            for day in 5, 6, 7, 8:
                self.free_the_clocks(person)
                self.let_time_pass(person, day * (DAY_S - HOUR_S))
                self.show_again(person, read, found, listed)
            self.expect_subjects(person, subjects)
            # Unless they do, those reads say nothing of renewal.
            for record in forgotten:
                self.observe("a loan's days pass through kills too", is_unavailable(person.read(record)), person, record)
            self.restart(person)
            self.show_again(person, read, found, listed)
            for _ in range(4):
                self.switch_off(person, DAY_S - HOUR_S)
                self.show_again(person, read, found, listed)
            self.expect_subjects(person, subjects)
            for record in forgotten:
                self.observe("an ended loan stays so when switched off", is_unavailable(person.read(record)), person, record)
            person.device.move("north")

    def expect_subjects(self, person, subjects):
        for record in subjects:
            self.expect("3 showing a sighting renews its subject's day", is_shown(person.read(record)), person, record)

    def show_again(self, person, read, found, listed):
        for record in read:
            self.expect("3 a read renews a loan's day", is_shown(person.read(record)), person, record)
        for record in found:
            reply = person.ask("search", "POST", "/search", {"name": dict(self.named)[record], "limit": 1}, record=record)
            self.expect_cover(person, reply, [hit["record"] for hit in reply.get("hits", []) if hit["summary"]], [record])
        reply = person.ask("list", "GET", "/records?kind=supply&limit=100")
        self.expect_cover(person, reply, [view["id"] for view in reply.get("records", [])], listed)

    def expect_cover(self, person, reply, shown, wanted):
        """Neither of them has written anything."""
        if person.device.camp:
            self.expect("3 with a hub, a search or a list shows what was lent", sorted(shown) == sorted(wanted), person, shown)
        else:
            coverage = reply.get("coverage", {})
            honest = coverage.get("scope") == "own_records" and not coverage["copy_of"] and not shown
            self.expect("5 with no hub, a search or a list covers own records, and says so", honest, person, coverage, shown)
            self.observe("with no hub, a search or a list shows what was lent", sorted(shown) == sorted(wanted), person, shown)


class Lapse(Lending):
    """Ana fills her disk alone. Bo loses his, edits with no copy, and sees no hub for three days. Then a laptop with a volunteer is revoked."""

    capacities = {"ana": 16_000_000}

    def play(self, ana, bo):
        desk = self.person("north-desk")
        self.fill_up(ana, desk)
        self.wait_a_day(bo, desk)
        self.misspell(desk)
        self.revoke_a_laptop(self.person("east-desk"), desk, ana)

    def wait_behind(self, ana, promise, person, condition):
        """Ana's writes fill the truck's passes for minutes. They must keep getting fewer, and be gone when due."""
        fewest, deadline = float("inf"), time.time() + PATIENCE_S
        while not (held := condition()) and time.time() < min(deadline, self.backlog_due):
            if (left := status(ana).get("not_lasting", fewest)) < fewest:
                fewest, deadline = left, time.time() + PATIENCE_S
            time.sleep(0.1)
        self.expect(promise, held, person)

    def fill_up(self, ana, desk):
        self.wait_for_hub(ana)
        records = [self.sighting(desk) for _ in range(600)]
        self.wait_for_all("4 news reaches a handheld", ana, records, is_shown)
        ana.device.move(None)
        while ana.create("sighting", {"text": ana.prose(15_000)}):
            pass
        self.expect("0 the handheld is full", status(ana).get("refused_writes"), ana)
        for _ in range(2):
            for record in records[-256:]:
                self.expect("3 a full handheld keeps the last 256 records", is_shown(ana.read(record)), ana, record)
            self.restart(ana)
        # The truck is at each camp for its share of the time.
        crossing_s = status(ana)["not_lasting"] * 15_000 / TRUCK_BYTES_A_SECOND * len(SHELTERED)
        self.backlog_due = time.time() + crossing_s + PATIENCE_S
        ana.device.move("north")

    def wait_a_day(self, bo, desk):
        records, _ = self.show_and_forget(bo, desk, 30)
        waiting = self.edit_and_wait_23_hours(bo, records[:10])
        self.let_time_pass(bo, bo.device.clock_error_s + 2 * HOUR_S)
        self.expect_lapsed("3 after a day, such a record is 'unavailable here'", bo, waiting)
        self.restart(bo)
        self.expect_lapsed("3 and it still is after a kill", bo, waiting)

        waiting = self.edit_and_wait_23_hours(bo, records[10:20])
        self.free_the_clocks(bo)
        self.let_time_pass(bo, bo.device.clock_error_s + 2 * HOUR_S)
        self.expect_lapsed("3 and after a day with a kill in it", bo, waiting)

        for record in records[20:]:
            bo.write(record, {"add": {"quantity": 1}})
        self.switch_off(bo, DAY_S - HOUR_S)
        waiting = self.still_waiting(bo, records[20:])
        self.switch_off(bo, 2 * HOUR_S)
        self.expect_lapsed("3 and after a day switched off", bo, waiting)
        bo.device.move("north")
        self.wait_for_all("3 and a hub ends the catching up", bo, records, is_whole)

    def edit_and_wait_23_hours(self, bo, records):
        for record in records:
            bo.write(record, {"add": {"quantity": 1}})
        self.free_the_clocks(bo)
        self.let_time_pass(bo, bo.device.clock_error_s + DAY_S - HOUR_S)
        return self.still_waiting(bo, records)

    def still_waiting(self, bo, records):
        waiting = [record for record in records if bo.read(record).get("error") == "catching_up"]
        self.expect("0 after a lost disk, some edits have no copy for 23 hours", waiting, bo)
        return waiting

    def expect_lapsed(self, promise, bo, records):
        for record in records:
            reply = bo.read(record)
            self.expect(promise, is_unavailable(reply) and reply.get("own_edits"), bo, record, reply)

    def misspell(self, desk):
        for record in [self.sighting(desk) for _ in range(50)]:
            first, last = dict(self.named)[record].split()
            at = self.random.randrange(1, len(last))
            for name in f"{first} {last[:at]}{last[at + 1 :]}", f"{last[:at]}x{last[at + 1 :]} {first}":
                hits = desk.ask("search", "POST", "/search", {"name": name, "limit": 10}, record=record)["hits"]
                self.expect("5 a shelter finds a misspelt name", record in [hit["record"] for hit in hits], desk, name)

    def revoke_a_laptop(self, east, desk, ana):
        self.take_on_a_volunteer(east.device)
        volunteer = self.person("volunteer")
        self.wait_for_hub(volunteer)
        before = self.sighting(volunteer)
        is_lasting = lambda: volunteer.stage(before).get("stage") == "lasting"
        self.observe("a write behind a backlog is lasting in 2 minutes", comes_true(is_lasting), volunteer)
        self.wait_behind(ana, "1 a write behind a backlog becomes lasting", volunteer, is_lasting)
        self.wait_behind(ana, "1 a full handheld's writes all become lasting", ana, lambda: status(ana).get("not_lasting") == 0)
        self.wait_for_stage(volunteer, self.sighting(volunteer), "lasting")
        for person in east, volunteer:
            person.device.move(None)
        east.device.destroy()
        volunteer.device.note("revoking")
        self.rule(desk.device, "revoke", "east-desk")
        volunteer.device.note("revoked")
        self.wait_for("4 a revoked shelter's volunteers are flagged", desk, lambda: is_flagged(desk, before))
        time.sleep(5)
        later, news = self.sighting(volunteer), self.sighting(desk)
        volunteer.device.move("north")
        time.sleep(20)
        self.expect("4 a revoked device gets no news", not is_shown(volunteer.read(news)), volunteer)
        self.expect("4 what a revoked device writes later is refused", not is_shown(desk.read(later)), desk)


class Amnesia(Lending):
    """Bo loses his disk, and edits with no hub what he showed before. Then the laptop loses its own, and rules while it catches up."""

    scripted = [*Scene.scripted, "cy", "di"]

    def play(self, ana, bo):
        self.edit_blind(bo, self.person("north-desk"))
        self.rule_blind(ana, self.person("cy"), self.person("di"))

    def edit_blind(self, bo, desk):
        records, own = self.show_and_forget(bo, desk, 10)
        for record in records:
            taken = "update" in bo.write(record, {"add": {"quantity": 1}})
            self.expect("3 after a lost disk, an edit with no copy is taken", taken, bo, record)
        for _ in range(2):
            for record in records:
                reply = bo.read(record)
                honest = is_shown(reply) or reply.get("error") == "catching_up"
                self.expect("3 its record is then shown, or 'catching up'", honest, bo, record, reply)
            self.expect("3 and its other records are still shown", is_shown(bo.read(own)), bo)
            self.restart(bo)
        bo.device.move("north")
        self.wait_for_all("3 and a hub ends the catching up", bo, records, is_whole)

    def rule_blind(self, ana, cy, di):
        desk, far = self.person("north-desk"), self.person("hill-desk")
        before = {person: self.sighting(person) for person in (ana, cy)}
        # With an odd seed the disk comes back old, and with an even one empty.
        if self.seed % 2:
            self.back_up(desk.device)
        self.wait_for_stage(di, self.sighting(di), "lasting")
        self.wait_for_stage(desk, own := self.sighting(desk), "lasting")
        desk.device.command("read", own)
        di.device.destroy()
        for person in desk, ana, cy:
            person.device.move(None)
        desk.device.restore_disk(only_the_store=True)
        self.wait_to_answer(desk)

        def expect_catching_up():
            self.expect("3 a ruling does not end the catching up", desk.read(own).get("error") == "catching_up", desk)
            self.expect("3 a ruling does not end the catching up", desk.device.attempt("read", own).returncode, desk)

        expect_catching_up()
        self.rule(desk.device, "revoke", "ana")
        self.rule(desk.device, "lost", "di")
        cy.device.note("revoking")
        reply = desk.ask("rule", "POST", f"/devices/{cy.device.port}/revoke")
        self.expect("6 a shelter revokes while it is catching up", "error" not in reply, desk, reply)
        cy.device.note("revoked")
        expect_catching_up()
        self.restart(desk)
        expect_catching_up()
        desk.device.move("north")
        for shelter in desk, *(self.person(f"{camp}-desk") for camp in SHELTERED[1:]):
            both = lambda: all(is_flagged(shelter, record) for record in before.values())
            self.wait_for("4 rulings made while catching up outlive a kill, and reach every shelter", shelter, both)
        self.wait_to_show(desk, own)
        self.wait_to_show(desk, news := self.sighting(far))
        later = {person: self.sighting(person) for person in before}
        for person in later:
            person.device.move("north")
        time.sleep(20)
        for person, record in later.items():
            self.expect("4 a revoked device gets no news", not is_shown(person.read(news)), person)
            self.expect("4 what a revoked device writes later is refused", not is_shown(desk.read(record)), desk)


def is_shown(view):
    return "id" in view


def is_unavailable(view):
    return view.get("availability") == "unavailable_here"

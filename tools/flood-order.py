#!/usr/bin/env python3
"""Compares orders in which a camp could give slices to a vehicle, in a model with no overheads.

    tools/flood-order.py SCENARIO BYTES_AN_UPDATE...

Each camp seals a slice at each pass, and shows another's slice once it has all that that depends on.
It prints the p95 time to find, over all the hours of writing, against the same with unlimited passes.
See journal/flood-order.md.
"""

import collections
import csv
import json
import math
import pathlib
import random
import sys

HOUR, DAY, UPDATES_A_DAY = 3600, 86400, 300_000
Slice = collections.namedtuple("Slice", "camp start end updates needs")


def written_by(t):
    """Updates in the whole valley so far. Afternoons are three times as busy as nights."""
    swing = math.cos(2 * math.pi * (t / DAY - 1 / 3)) + 0.5
    return UPDATES_A_DAY * (t / DAY - swing / (4 * math.pi))


class Valley:
    def __init__(self, folder):
        def rows(name):
            return list(csv.DictReader((folder / name).open()))

        self.contacts, devices = rows("contacts.csv"), rows("devices.csv")
        self.writes_end = json.loads((folder / "scenario.json").read_text())["writes_end_s"]
        self.people = collections.Counter(device["camp"] for device in devices if device["role"] == "handheld")
        self.sheltered = sorted({device["camp"] for device in devices if device["role"] == "shelter"})

    def p95_hours(self, update_bytes, order):
        self.slices, self.logs, self.shown_at = [], collections.defaultdict(dict), {}
        shown, sealed = collections.defaultdict(set), collections.Counter()
        for number, contact in enumerate(self.contacts):
            t, vehicle, camp = float(contact["start_s"]), contact["a"], contact["b"]
            start, sealed[camp] = sealed[camp], min(t, self.writes_end)
            if start < sealed[camp]:
                updates = (written_by(sealed[camp]) - written_by(start)) * self.people[camp] / self.people.total()
                self.logs[camp][len(self.slices)] = None
                self.slices.append(Slice(camp, start, sealed[camp], updates, frozenset(shown[camp])))
                shown[camp].add(len(self.slices) - 1)
            room = (float(contact["end_s"]) - t) * float(contact["bits_per_s"]) / 8 * 0.98 / update_bytes
            self.exchange(vehicle, camp, room, order and (lambda index: order(self, number, index)))
            for index in sorted(self.logs[camp].keys() - shown[camp]):
                if self.slices[index].needs <= shown[camp]:
                    shown[camp].add(index)
                    self.shown_at[index, camp] = t
        return self.percentile(0.95) / HOUR

    def exchange(self, vehicle, camp, room, key):
        up = [index for index in self.logs[camp] if index not in self.logs[vehicle]]
        down = [index for index in self.logs[vehicle] if index not in self.logs[camp]]
        if key:
            up, down = sorted(up, key=key), sorted(down)
        wanted_up, wanted_down = (sum(self.slices[index].updates for index in way) for way in (up, down))
        room_up = min(wanted_up, max(room / 2, room - wanted_down))
        for to, way, left in ((vehicle, up, room_up), (camp, down, room - room_up)):
            for index in way:
                left -= self.slices[index].updates
                if left > -1e-6:
                    self.logs[to][index] = None

    def percentile(self, share):
        draw, waits = random.Random(1), []
        for index, piece in enumerate(self.slices):
            for _ in range(int(piece.updates / 300 + draw.random())):
                written = draw.uniform(piece.start, piece.end)
                waits += [self.shown_at.get((index, c), math.inf) - written for c in self.sheltered if c != piece.camp]
        return sorted(waits)[int(len(waits) * share)]

    def has_everywhere_next(self, number, index):
        later = (contact["b"] for contact in self.contacts[number + 1 :] if contact["a"] == self.contacts[number]["a"])
        return all(index in self.logs[camp] for camp, _ in zip(later, range(2)))


ORDERS = {
    "the log's order": None,
    "oldest first": lambda valley, number, index: index,
    "newest first": lambda valley, number, index: -index,
    "rarest first (an oracle)": lambda valley, number, index: sum(index in valley.logs[camp] for camp in valley.people),
    "what the next camps lack (an oracle)": lambda valley, number, index: (valley.has_everywhere_next(number, index), index),
}

if __name__ == "__main__":
    valley = Valley(pathlib.Path(sys.argv[1]))
    limit = valley.p95_hours(1e-9, None)
    for name, order in ORDERS.items():
        print(f"{name:38}", *(f"{valley.p95_hours(float(size), order) / limit:5.2f}" for size in sys.argv[2:]), flush=True)

#!/usr/bin/env python3
"""Times a crowd of real processes that come back to their laptop with a backlog, and then lose it. Linux only.

Each phone writes while it hears nobody. Then all hear each other at once. When the laptop has half of the writes it is
wiped, and a little later it starts again. The camp has a network namespace of its own, which needs `ip` and `tc`.
Exits 1 unless every write is custodied, and the laptop shows each phone's total. docs/scale.md has the results.
"""

import argparse
import base64
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SETTINGS = 'api = "127.0.0.1:0"\nlinks = "127.0.0.1:0"\ninterfaces = ["lo"]\n'
# Beacons go to a queue that has room for none.
DEAFEN = [
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 1mbit",
    "qdisc add dev lo parent 1:1 pfifo limit 0",
    "filter add dev lo parent 1: prio 1 protocol ip u32 match ip protocol 17 0xff flowid 1:1",
    "filter add dev lo parent 1: prio 2 protocol ipv6 u32 match ip6 protocol 17 0xff flowid 1:1",
]
REPORT_EVERY_S = 10
GIVE_UP_S = 600


class Device:
    def __init__(self, program: Path, folder: Path) -> None:
        (folder / "floodline.toml").write_text(SETTINGS)
        self.folder = folder
        self.process = subprocess.Popen(
            [program, "serve", "--data", folder, "--log", "error"], stdout=subprocess.DEVNULL
        )

    def ask(self, path: str = "/v1/status", body: object = None, method: str = "POST") -> Any:
        addresses = self.folder / "addresses.json"
        while not (addresses.exists() and addresses.read_text().endswith("}")):
            if self.process.poll() is not None:
                sys.exit(f"{self.folder.name} has stopped")
            time.sleep(0.1)
        token = (self.folder / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        with contextlib.closing(http.client.HTTPConnection(json.loads(addresses.read_text())["api"])) as connection:
            connection.request(method if body else "GET", path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            answer = json.load(response)
        if response.status >= 300:
            sys.exit(f"{self.folder.name} refused {path}: {answer}")
        return answer

    def write(self, count: int) -> tuple[str, int]:
        """One write in eight is a sighting with prose. Returns a stock that the others count down, and what is left."""
        rng, left = random.Random(self.folder.name), 9000
        stock = self.ask("/v1/records", {"kind": "supply", "fields": {"item": "rice", "quantity": left}})["record"]
        for number in range(1, count):
            if number % 8 == 1:
                text = base64.b64encode(rng.randbytes(rng.randint(400, 1500))).decode()
                fields = {"name": f"Guest {rng.randrange(10**9)}", "status": "alive", "text": text}
                self.ask("/v1/records", {"kind": "sighting", "fields": fields})
            else:
                self.ask(f"/v1/records/{stock}", {"add": {"quantity": -1}}, "PATCH")
                left -= 1
        return stock, left

    def cpu_seconds(self) -> float:
        user, system = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def end(self) -> None:
        self.process.kill()
        self.process.wait()


def enrol(program: Path, folder: Path, phones: int) -> None:
    rows = ["name,role,camp", "laptop,shelter,Camp", *(f"phone-{n},handheld,Camp" for n in range(phones))]
    (folder / "devices.csv").write_text("\n".join(rows) + "\n")
    for words in ["fleet", "create", "Crowd"], ["enrol", "--csv", "devices.csv"]:
        subprocess.run([program, *words], cwd=folder, env={"HOME": folder}, capture_output=True, check=True)


def trial(options: argparse.Namespace, folder: Path, running: contextlib.ExitStack) -> None:
    def start(data: Path) -> Device:
        device = Device(options.program, data)
        running.callback(device.end)
        return device

    enrol(options.program, folder, options.phones)
    wiped = Path(shutil.copytree(folder / "devices/laptop", folder / "wiped/laptop"))
    for rule in DEAFEN:
        subprocess.run(["tc", *rule.split()], check=True)
    laptop: Device | None = start(folder / "devices/laptop")
    phones = [start(folder / f"devices/phone-{n}") for n in range(options.phones)]
    pool, writes = running.enter_context(ThreadPoolExecutor(16)), options.phones * options.writes
    stocks = list(pool.map(lambda it: it.write(options.writes), phones))
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)

    began, lost_at, reported, cpu = time.monotonic(), None, 0.0, sum(it.cpu_seconds() for it in phones)
    while (now := time.monotonic() - began) < GIVE_UP_S:
        if laptop and lost_at is None and options.away_for and laptop.ask()["entries"] >= writes / 2:
            laptop.end()
            laptop, lost_at = None, now
            print(f"{now:4.0f} s: the laptop is wiped")
        elif lost_at is not None and not laptop and now >= lost_at + options.away_for:
            laptop = start(wiped)
        if now >= reported + REPORT_EVERY_S:
            statuses, reported = list(pool.map(Device.ask, phones)), now
            waiting, duties = sum(it["uncustodied"] for it in statuses), Counter(it["duty"] for it in statuses)
            busiest = max(statuses, key=lambda it: len(it["neighbours"]))
            hubs = [f"{it['name']}: {it['duty']}, {len(it['neighbours'])} links, {it['entries']} entries"
                    for it in [busiest, *([laptop.ask()] if laptop else [])]]  # fmt: skip
            spent = sum(it.cpu_seconds() for it in phones) - cpu
            print(
                f"{now:4.0f} s: {waiting} not custodied, {dict(duties)}, phones' CPU {spent:.0f} s |", *hubs, sep="  "
            )
            if waiting == 0 and laptop and laptop.ask()["entries"] >= writes:
                shown = [laptop.ask(f"/v1/records/{stock}")["fields"]["quantity"][0]["value"] for stock, _ in stocks]
                if shown != [left for _, left in stocks]:
                    sys.exit(f"the laptop shows wrong totals: {shown}")
                return print(f"all {writes} writes were custodied within {time.monotonic() - began:.0f} s")
        time.sleep(0.5)
    sys.exit(f"some writes were not custodied in {GIVE_UP_S} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda it: Path(it).resolve())
    parser.add_argument("--phones", type=int, default=200)
    parser.add_argument("--writes", type=int, default=75, help="by each phone")
    parser.add_argument("--away-for", type=float, default=20, help="seconds; with 0, the laptop is never lost")
    options = parser.parse_args()
    if os.environ.get("CROWD_FAILOVER_ISOLATED") != str(os.getpid()):
        os.environ["CROWD_FAILOVER_ISOLATED"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-Urn", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    with tempfile.TemporaryDirectory(prefix="crowd-failover-") as folder, contextlib.ExitStack() as running:
        trial(options, Path(folder), running)


if __name__ == "__main__":
    main()

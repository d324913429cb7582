#!/usr/bin/env python3
"""Times the requests and pages of one real shelter, such as the one that `floodline-lab intake --keep` leaves. Linux only.

It starts the program on the folder, and adds a few sightings to it. docs/scale.md has the results.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

Record = dict[str, Any]
IDLE_SHARE = 0.02


class Client:
    def __init__(self, folder: Path) -> None:
        self.connection = http.client.HTTPConnection(json.loads((folder / "addresses.json").read_text())["api"])
        token = (folder / "token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def ask(self, path: str, expected: str = "", body: object = None) -> str:
        self.connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, self.headers)
        response = self.connection.getresponse()
        text = response.read().decode()
        if response.status >= 300 or expected not in text:
            raise RuntimeError(f"{path} gave status {response.status}, without {expected!r}: {text[:200]}")
        return text


def value(record: Record, field: str) -> str:
    return str(record["fields"][field][0]["value"])


def misspelt(record: Record) -> str:
    name = value(record, "name")
    at = random.randrange(len(name))
    return name[:at] + name[at + 1 :]


def described(record: Record) -> str:
    traits = {field: value(record, field) for field in ("age", "sex")}
    return urlencode({"among": "reports", "words": f"{value(record, 'name')} {value(record, 'place')}", **traits})


# Each is given a report, and checks that the answer has it wherever it must.
REQUESTS: dict[str, Callable[[Client, Record], object]] = {
    "search": lambda client, it: client.ask("/v1/search", '"hits"', {"name": misspelt(it), "limit": 20}),
    "read": lambda client, it: client.ask(f"/v1/records/{it['id']}", it["id"]),
    "write": lambda client, it: client.ask(
        "/v1/records", "update", {"kind": "sighting", "fields": {"name": value(it, "name"), "status": "alive"}}
    ),
    "find": lambda client, it: client.ask(f"/?q={quote(misspelt(it))}"),
    "public": lambda client, it: client.ask("/public/search", '"people"', {"name": misspelt(it)}),
    "person": lambda client, it: client.ask(f"/records/{it['id']}", it["id"]),
    "missing": lambda client, _: client.ask("/missing", "/records/"),
    "missing-filtered": lambda client, it: client.ask(
        "/missing?q=" + quote(f"{value(it, 'name')} {value(it, 'place')}"), it["id"]
    ),
    "missing-none": lambda client, it: client.ask(f"/missing?q={quote(misspelt(it))}qj"),
    "describe": lambda client, it: client.ask(f"/describe?{described(it)}", "/records/"),
    "rosters": lambda client, it: client.ask(f"/rosters?q={quote(it['camp'])}"),
    "supplies": lambda client, it: client.ask(f"/supplies?q={quote(it['camp'])}"),
    "status": lambda client, _: client.ask("/status"),
    "waiting": lambda client, _: client.ask("/waiting"),
    "overview": lambda client, _: client.ask("/overview"),
    "totals": lambda client, _: client.ask("/overview/totals"),
}


def waits(folder: Path, request: str, reports: list[Record], seconds: float) -> list[float]:
    random.seed()
    client, taken, end = Client(folder), [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        REQUESTS[request](client, random.choice(reports))
        taken.append(time.monotonic() - began)
    return taken


def sample(client: Client, devices: int) -> list[Record]:
    starts = (f"{random.randint(1, devices)}-{random.getrandbits(32):08x}-1" for _ in range(2000))
    pages = (json.loads(client.ask(f"/v1/records?kind=person&limit=1&after={start}")) for start in starts)
    return [
        it for page in pages for it in page["records"] if value(it, "status") == "missing" and "age" in it["fields"]
    ]


class Shelter:
    def __init__(self, program: Path, folder: Path, cores: str | None) -> None:
        settings = folder / "floodline.toml"
        kept = [line for line in settings.read_text().splitlines() if line.startswith("capacity")]
        local = ['api = "127.0.0.1:0"', 'links = "127.0.0.1:0"', 'interfaces = ["lo"]', "discovery_port = 7392"]
        settings.write_text("\n".join(kept + local))
        (folder / "addresses.json").unlink(missing_ok=True)
        pinning = ["taskset", "--cpu-list", cores] if cores else []
        self.process = subprocess.Popen([*pinning, program, "serve", "--data", folder, "--log", "error"])
        while self.process.poll() is None:
            try:
                Client(folder).ask("/v1/status")
                return
            except (OSError, ValueError, AttributeError):
                time.sleep(0.05)
        raise RuntimeError(f"the device in {folder} did not start")

    def cpu(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def settle(self, subject: str) -> None:
        began, at_first, share = time.monotonic(), self.cpu(), 1.0
        while share >= IDLE_SHARE:
            before, busy_for = self.cpu(), time.monotonic() - began
            time.sleep(3)
            share = (self.cpu() - before) / 3
        memory = int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
        print(f"{subject}: busy for {busy_for:.0f} s with {before - at_first:.0f} s of CPU, ", end="")
        print(f"then {share:.1%} of a core; peak memory {memory / 1e6:.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--only", nargs="+", choices=REQUESTS, default=list(REQUESTS))
    parser.add_argument("--clients", nargs="+", type=int, default=[1, 16])
    parser.add_argument("--cores", help="keep the device on these, such as 0-3")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--devices", type=int, default=30_000, help="reports are drawn from so many devices")
    options = parser.parse_args()
    began = time.monotonic()
    shelter = Shelter(options.program, options.folder, options.cores)
    try:
        print(f"answering after {time.monotonic() - began:.1f} s", flush=True)
        shelter.settle("after the start")
        reports = sample(Client(options.folder), options.devices)
        print("request          clients  a second  p50 ms  p99 ms  CPU ms each")
        for request in options.only:
            if request == "totals":
                Client(options.folder).ask("/overview/totals")
                shelter.settle("the first count")
            for clients in options.clients:
                before = shelter.cpu()
                with multiprocessing.Pool(clients) as pool:
                    each = pool.starmap(waits, [(options.folder, request, reports, options.seconds)] * clients)
                taken = sorted(wait * 1000 for own in each for wait in own)
                rate, cpu = (sum(len(own) / sum(own) for own in each), (shelter.cpu() - before) * 1000 / len(taken))
                p50, p99 = (taken[len(taken) * percent // 100] for percent in (50, 99))
                print(f"{request:17}{clients:7}{rate:10.1f}{p50:8.1f}{p99:8.1f}{cpu:13.1f}", flush=True)
        shelter.settle("at the end")
    finally:
        shelter.process.terminate()
        shelter.process.wait()


if __name__ == "__main__":
    main()

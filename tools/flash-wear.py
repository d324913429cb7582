#!/usr/bin/env python3
"""Measures the bytes that a phone writes to its disk for one sighting, and how often it syncs. Linux only.

The phone is an ordinary member of a camp of a laptop and four phones, on loopback. It needs `strace`, and TMPDIR must be
on a real disk. docs/results.md has the results.
"""

import argparse
import contextlib
import http.client
import json
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

PHONES = 4
# Longer than a commit that nobody waits for is put off.
QUIET_S = 3


def wait_for(is_so: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        if time.monotonic() > deadline:
            raise RuntimeError(f"gave up waiting until {what}")
        time.sleep(0.2)


class Device:
    def __init__(self, program: Path, folder: Path, peers: list[str]) -> None:
        settings = f'api = "127.0.0.1:0"\nlinks = "127.0.0.1:0"\ndiscovery = false\npeers = {json.dumps(peers)}\n'
        (folder / "floodline.toml").write_text(settings)
        self.folder = folder
        self.process = subprocess.Popen([program, "serve", "--data", folder, "--log", "error"])

    def end(self) -> None:
        self.process.kill()
        self.process.wait()

    def address(self, of: str) -> str:
        path = self.folder / "addresses.json"
        wait_for(lambda: path.exists() and path.read_text().endswith("}"), f"{self.folder.name} starts")
        return str(json.loads(path.read_text())[of])

    def ask(self, path: str, body: object = None) -> Any:
        with contextlib.closing(http.client.HTTPConnection(self.address("api"))) as connection:
            token = (self.folder / "token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            answer = json.load(response)
        if response.status >= 300:
            raise RuntimeError(f"{self.folder.name} refused {path}: {answer}")
        return answer

    def duty(self) -> str:
        return str(self.ask("/v1/status")["duty"])

    def written(self) -> int:
        return int(Path(f"/proc/{self.process.pid}/io").read_text().split("\nwrite_bytes:")[1].split()[0])


def measure(phone: Device, dice: random.Random, pause: float, count: int) -> None:
    trace = phone.folder.parent / "syncs"
    words = ["strace", "-f", "-qq", "-e", "trace=fsync,fdatasync", "-o", str(trace), "-p", str(phone.process.pid)]
    with subprocess.Popen(words) as strace:
        try:
            time.sleep(QUIET_S)
            before = phone.written()
            for _ in range(count):
                text = ["".join(dice.choices("aeioulmnrst", k=6)).title() for _ in range(40)]
                fields = {"name": " ".join(text[:2]), "status": "alive", "place": text[2], "text": " ".join(text)}
                phone.ask("/v1/records", {"kind": "sighting", "fields": fields})
                time.sleep(pause)
            time.sleep(QUIET_S)
            written = phone.written() - before
        finally:
            strace.send_signal(signal.SIGINT)
    if phone.ask("/v1/status")["uncustodied"]:
        raise RuntimeError("a sighting was not custodied, so its cost is not complete")
    syncs = len(re.findall(r"sync\(", trace.read_text()))
    print(f"one every {pause} s: {written / count / 1e3:.1f} KB and {syncs / count:.1f} syncs a sighting", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seconds", type=float, default=40, help="of writing, at each pace")
    options = parser.parse_args()
    program = options.program.resolve()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as running:
        rows = "".join(f"phone{number},handheld,North\n" for number in range(PHONES))
        Path(name, "devices.csv").write_text(f"name,role,camp\nlaptop,shelter,North\n{rows}")
        for words in (["fleet", "create", "Flash"], ["enrol", "--csv", "devices.csv"]):
            subprocess.run([program, *words], cwd=name, check=True, capture_output=True, input=b"")

        def start(device: str, peers: list[str]) -> Device:
            started = Device(program, Path(name, "devices", device), peers)
            running.callback(started.end)
            return started

        laptop = start("laptop", [])
        wait_for(lambda: laptop.duty() == "hub", "the laptop is the hub")
        phones = [start(f"phone{number}", [laptop.address("links")]) for number in range(PHONES)]
        wait_for(lambda: {phone.duty() for phone in phones} == {"keeper", "member"}, "the camp forms")
        time.sleep(QUIET_S)
        member, dice = next(phone for phone in phones if phone.duty() == "member"), random.Random(1)
        for pause in (0.5, 2.5):
            measure(member, dice, pause, max(1, int(options.seconds / pause)))


if __name__ == "__main__":
    main()

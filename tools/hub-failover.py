#!/usr/bin/env python3
"""Fails the hub of a busy camp of real processes on loopback, and times its phones' requests. Linux only.

Each phone logs a sighting, searches for another phone's and reads one, over and over. Its searches are back once every
one finds a name that it has never been shown. docs/scale.md has the results.
"""

import argparse
import ctypes
import http.client
import json
import os
import random
import signal
import string
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# A crash closes the hub's links. A freeze leaves them open and silent, as a flat battery does.
# A hang stops only the replica's thread, as a drive that does not answer would.
FAILURES = ["crash", "freeze", "hang"]
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
BEFORE_S = 10


class Device:
    def __init__(self, program: Path, folder: Path, port: int) -> None:
        settings = f'api = "127.0.0.1:0"\nlinks = "127.0.0.1:0"\ninterfaces = ["lo"]\ndiscovery_port = {port}\n'
        (folder / "floodline.toml").write_text(settings)
        self.folder, self.traced = folder, 0
        self.process = subprocess.Popen([program, "serve", "--data", folder, "--log", "error"])
        self.waits: list[tuple[str, float, float]] = []

    def ask(self, sort: str, path: str, body: object = None) -> Any:
        connection = http.client.HTTPConnection(json.loads((self.folder / "addresses.json").read_text())["api"])
        token = (self.folder / "token").read_text().strip()
        headers, began = ({"Authorization": f"Bearer {token}", "Content-Type": "application/json"}, time.monotonic())
        connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        answer = json.load(response)
        connection.close()
        if response.status >= 300:
            raise RuntimeError(f"{self.folder.name} refused a {sort}: {answer}")
        self.waits.append((sort, began, time.monotonic() - began))
        return answer

    def duty(self) -> str:
        try:
            return str(self.ask("status", "/v1/status")["duty"])
        except (OSError, ValueError, AttributeError):
            return "starting"

    def fail(self, failure: str) -> None:
        if failure != "hang":
            self.process.send_signal(signal.SIGKILL if failure == "crash" else signal.SIGSTOP)
            return
        threads = Path(f"/proc/{self.process.pid}/task").iterdir()
        thread = min(int(it.name) for it in threads if (it / "comm").read_text() == "replica\n")
        if any(ctypes.CDLL(None).ptrace(request, thread, None, None) for request in (PTRACE_SEIZE, PTRACE_INTERRUPT)):
            raise RuntimeError("this system does not let a process trace its child")
        self.traced = thread

    def end(self) -> None:
        self.process.kill()
        while self.traced and os.WIFSTOPPED(os.waitpid(self.traced, 0)[1]):
            pass
        self.process.wait()

    def log(self) -> tuple[str, str]:
        name = " ".join("".join(random.choices(string.ascii_lowercase, k=8)) for _ in range(2))
        sighting = {"kind": "sighting", "fields": {"name": name, "status": "alive", "text": name * 20}}
        return name, self.ask("write", "/v1/records", sighting)["record"]

    def work(self, unseen: list[tuple[str, str]], pause: float, end: float) -> float:
        """Returns when the first search was answered after the last that missed, or else 0."""
        back_at, has_missed = 0.0, False
        while time.monotonic() < end:
            time.sleep(random.uniform(0, 2 * pause))
            name, record = unseen.pop()
            hits = self.ask("search", "/v1/search", {"name": name, "limit": 1})["hits"]
            back_at = time.monotonic() if has_missed else back_at
            has_missed = all(hit["record"] != record for hit in hits)
            self.ask("read", f"/v1/records/{unseen.pop()[1]}")
            self.log()
        return float("inf") if has_missed else back_at


def trial(devices: list[Device], failure: str, pause: float, seconds: float) -> None:
    while (duties := [device.duty() for device in devices]).count("hub") != 1 or {"starting", "searching"} & {*duties}:
        time.sleep(0.5)
    hub = devices[duties.index("hub")]
    people = [hub.log() for _ in range(int(3 * (BEFORE_S + seconds) / pause))]
    phones, fails_at = ([device for device in devices if device is not hub], time.monotonic() + BEFORE_S)
    with ThreadPoolExecutor(len(phones)) as pool:
        working = pool.map(lambda it: it.work(random.sample(people, len(people)), pause, fails_at + seconds), phones)
        time.sleep(BEFORE_S)
        hub.fail(failure)
        back = sorted(max(0, at - fails_at) for at in working)
    print(
        f"searches were back after {back[len(back) // 2]:.1f} s on the median phone, and {back[-1]:.1f} s on the last"
    )
    for sort in ("search", "read", "write"):
        own = [(began + wait, wait) for phone in phones for kind, began, wait in phone.waits if kind == sort]
        spans = [sorted(wait for ended, wait in own if (ended > fails_at) == after) for after in (False, True)]
        before, after = (span[len(span) * 99 // 100] * 1000 for span in spans)
        print(f"  {sort:7}p99 {before:6.0f} ms before, and {after:6.0f} ms in the {seconds:.0f} s after")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--failure", choices=FAILURES, default="freeze")
    parser.add_argument("--phones", type=int, default=14)
    parser.add_argument("--no-laptop", action="store_true")
    parser.add_argument("--pause", type=float, default=0.5, help="each phone's mean rest between rounds, in seconds")
    parser.add_argument("--seconds", type=float, default=45)
    parser.add_argument("--port", type=int, default=7393, help="for the camp's beacons")
    options = parser.parse_args()
    program = options.program.resolve()
    with tempfile.TemporaryDirectory() as name:
        rows = [f"phone{number},handheld,North\n" for number in range(options.phones)]
        first = "handheld" if options.no_laptop else "shelter"
        Path(name, "devices.csv").write_text(f"name,role,camp\nfirst,{first},North\n" + "".join(rows))
        for words in (["fleet", "create", "Failover"], ["enrol", "--csv", "devices.csv"]):
            subprocess.run([program, *words], cwd=name, check=True, capture_output=True, input=b"")
        devices = [
            Device(program, folder, options.port) for folder in Path(name, "devices").iterdir() if folder.is_dir()
        ]
        try:
            trial(devices, options.failure, options.pause, options.seconds)
        finally:
            for device in devices:
                device.end()


if __name__ == "__main__":
    main()

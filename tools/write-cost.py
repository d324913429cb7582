#!/usr/bin/env python3
"""Measures the share of a device's CPU that encryption takes while it saves sightings, one commit each.

usage: tools/write-cost.py PROGRAM FOLDER

FOLDER must be empty, and on the disk that is of interest. It needs `perf`.
"""

import http.client
import json
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

WRITES = 4000
CIPHER = re.compile(r"aes::|floodline_store::xts|floodline_store::cipher|OpenFile::encrypted")


def cpu_seconds(pid: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def write(folder: Path, count: int) -> None:
    api = http.client.HTTPConnection(json.loads((folder / "addresses.json").read_text())["api"])
    headers = {"Authorization": f"Bearer {(folder / 'token').read_text()}", "Content-Type": "application/json"}
    dice = random.Random(count)
    for _ in range(count):
        words = ["".join(dice.choices("aeioulmnrst", k=6)).title() for _ in range(60)]
        fields = {"name": " ".join(words[:2]), "status": "alive", "place": words[2], "text": " ".join(words)}
        api.request("POST", "/v1/records", json.dumps({"kind": "sighting", "fields": fields}), headers)
        reply = api.getresponse()
        if (body := reply.read()) and reply.status != 200:
            sys.exit(body.decode())


def measure(program: str, home: Path, role: str) -> None:
    folder, samples = home / "devices" / role, home / "perf.data"
    subprocess.run([program, "enrol", role, "--role", role, "--camp", role], cwd=home, check=True, capture_output=True)
    (folder / "floodline.toml").write_text('api = "127.0.0.1:0"\nlinks = "127.0.0.1:0"\ndiscovery = false\n')
    device = subprocess.Popen([program, "serve", "--data", folder, "--log", "error"])
    try:
        while subprocess.run([program, "status", "--data", folder], check=False, capture_output=True).returncode:
            time.sleep(0.2)
        write(folder, WRITES // 4)
        record = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "4000", "-o", str(samples), "-p", str(device.pid)]
        perf, before = subprocess.Popen(record), cpu_seconds(device.pid)
        write(folder, WRITES)
        each = (cpu_seconds(device.pid) - before) / WRITES
        perf.send_signal(signal.SIGINT)
        perf.wait()
    finally:
        device.terminate()
        device.wait()
    script = ["perf", "script", "-i", str(samples), "-F", "ip,sym"]
    symbols = subprocess.run(script, check=True, capture_output=True, text=True).stdout.splitlines()
    share = sum(bool(CIPHER.search(symbol)) for symbol in symbols) / len(symbols)
    print(f"{role}: {each * 1e6:.0f} µs of CPU a write, {share:.1%} of it in the cipher ({len(symbols)} samples)")


def main() -> None:
    program, home = str(Path(sys.argv[1]).resolve()), Path(sys.argv[2]).resolve()
    subprocess.run([program, "fleet", "create", "Trial"], cwd=home, check=True, capture_output=True)
    for role in ("handheld", "shelter"):
        measure(program, home, role)


if __name__ == "__main__":
    main()

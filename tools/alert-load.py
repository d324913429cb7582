#!/usr/bin/env python3
"""Times alerts, and measures CPU and memory, at one real shelter that has imported a great many reports. Linux only.

The names are drawn from Faker's lists, with its weights for the United States. docs/matching.md has the results.
"""

import argparse
import importlib
import json
import os
import random
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

FAKER = importlib.import_module("faker").Faker(["en_US", "en_IN", "en_KE", "es_MX", "pt_BR", "tr_TR", "id_ID"])
# What a family reports, and what is logged. The pairs are model-made.
PROBES = [("Catherine Mwangiri", "Kathryn Mwangiry"), ("William Okaforo", "Bill Okaforo"), ("Ivan Zubov", "Иван Зубов")]
IDLE_SHARE = 0.02


class Shelter:
    def __init__(self, program: Path, folder: Path) -> None:
        (folder / "devices.csv").write_text("name,role,camp\ndesk,shelter,North\n")
        for words in (["fleet", "create", "Load"], ["enrol", "--csv", "devices.csv"]):
            subprocess.run([program, *words], cwd=folder, check=True, capture_output=True, input=b"")
        self.program, self.data = program, folder / "devices/desk"
        settings = 'api = "127.0.0.1:0"\nlinks = "127.0.0.1:0"\ninterfaces = ["lo"]\ndiscovery_port = 7391\n'
        (self.data / "floodline.toml").write_text(settings)
        self.process = subprocess.Popen([program, "serve", "--data", self.data, "--log", "error"])
        while not (self.data / "addresses.json").exists() and self.process.poll() is None:
            time.sleep(0.1)

    def run(self, *words: str | Path) -> None:
        subprocess.run([self.program, "--data", self.data, *words], check=True, stdout=subprocess.DEVNULL)

    def page(self, path: str) -> str:
        url = "http://" + json.loads((self.data / "addresses.json").read_text())["api"] + path
        headers = {"Authorization": "Bearer " + (self.data / "token").read_text().strip()}
        return str(urllib.request.urlopen(urllib.request.Request(url, headers=headers)).read().decode())

    def cpu(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def alert(self, name: str) -> None:
        began, place = time.monotonic(), f"Clinic {random.randrange(10**9)}"
        self.run("sighting", name, "--place", place)
        while place not in self.page("/waiting"):
            time.sleep(0.05)
        print(f"  an alert took {time.monotonic() - began:.2f} s", flush=True)

    def settle(self) -> None:
        began, at_first, share = time.monotonic(), self.cpu(), 1.0
        while share >= IDLE_SHARE:
            before, busy_for = self.cpu(), time.monotonic() - began
            time.sleep(21)
            share = (self.cpu() - before) / 21
        memory = Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        print(f"  busy for at most {busy_for:.0f} s more, with {before - at_first:.0f} s of CPU", flush=True)
        print(f"  then idle at {share:.2%} of a core; the peak memory so far is {int(memory) >> 10} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--reports", type=int, default=100_000)
    parser.add_argument("--guests", type=int, default=1000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        reports, guests = Path(name, "reports.xml"), Path(name, "guests.csv")
        people = (
            f"<person><person_record_id>finder.example/{number}</person_record_id><age>{random.randrange(80)}</age>"
            f"<source_date>2020-01-01T00:00:00Z</source_date><full_name>{FAKER.name()}</full_name></person>"
            for number in range(options.reports)
        )
        reports.write_text(f'<pfif xmlns="http://zesty.ca/pfif/1.4">{"".join(people)}</pfif>')
        rows = (f'"{FAKER.name()}",{random.randrange(80)},Hall {row // 500}\n' for row in range(options.guests))
        guests.write_text("name,age,place\n" + "".join(rows))
        shelter = Shelter(options.program.resolve(), Path(name))
        try:
            for reported, _ in PROBES:
                shelter.run("report", reported)
            for subject, file, (_, logged) in zip(["people", "rosters"], [reports, guests], PROBES):
                began = time.monotonic()
                shelter.run("import", subject, file)
                print(f"importing {file.name} took {time.monotonic() - began:.0f} s", flush=True)
                shelter.alert(logged)
                shelter.settle()
            shelter.alert(PROBES[-1][1])
        finally:
            shelter.process.terminate()
            shelter.process.wait()


if __name__ == "__main__":
    main()

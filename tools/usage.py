#!/usr/bin/env python3
"""CPU time and peak memory, by role, of the processes of a `floodline-lab run`. Linux only.

    usage.py watch SCENARIO FILE LAB_PID    on each host, while the lab runs
    usage.py table FILE...
"""

import collections
import csv
import json
import pathlib
import statistics
import sys
import time


def watch(scenario, file, lab):
    with open(pathlib.Path(scenario) / "devices.csv", encoding="utf-8") as devices:
        roles = [row["role"] for row in csv.DictReader(devices)]
    seen = {}
    while pathlib.Path("/proc", lab).exists():
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            try:
                stat = (process / "stat").read_text().rsplit(")", 1)[1].split()
                if lab not in (process.name, stat[1]):
                    continue
                # A device's last argument is its data folder, which is named after its number.
                folder = pathlib.Path((process / "cmdline").read_text().rstrip("\0").split("\0")[-1])
                role = "lab" if process.name == lab else roles[int(folder.name) - 1]
                status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
                seen[process.name] = role, (int(stat[11]) + int(stat[12])) / 100, int(status["VmHWM"].split()[0]) * 1024
            except (OSError, KeyError, ValueError):
                pass  # It was starting, or has ended.
        pathlib.Path(file).write_text(json.dumps(seen))
        time.sleep(2)


def table(*files):
    roles = collections.defaultdict(list)
    for file in files:
        for role, seconds, memory in json.loads(pathlib.Path(file).read_text()).values():
            roles[role].append((seconds, memory / 1e6))
    print("| role | processes | CPU s, median | most | peak MB of memory, median | most |\n" + "| --- " * 6 + "|")
    for role, processes in sorted(roles.items()):
        figures = [f"{of(column):.1f}" for column in zip(*processes) for of in (statistics.median, max)]
        print(f"| {role} | {len(processes)} | {' | '.join(figures)} |")


if __name__ == "__main__":
    {"watch": watch, "table": table}.get(next(iter(sys.argv[1:]), ""), lambda *_: sys.exit(__doc__))(*sys.argv[2:])

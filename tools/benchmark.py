#!/usr/bin/env python3
"""Takes the timed figures of docs/results.md and docs/scale.md for one checkout, in about four minutes.

    tools/benchmark.py prepare CHECKOUT --bench BENCH    # builds it, and makes its scenario and large shelter
    tools/benchmark.py run CHECKOUT --bench BENCH

To compare two commits, prepare both, and run them in turn. BENCH is the benchmark's folder of scripts, which is kept
apart from this repository. It needs root, 32 idle cores, `strace`, `tc`, and Python's numpy and zstandard.

Trials run side by side, each lane on its own cores and each trial in its own network namespace. A trial that fails or
reaches its time limit says so, and gives the figures that it had printed. Its output stays in CHECKOUT/target/benchmark.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

# In a pattern, `#` is a figure to report and `~` is a figure to skip.
FIGURE, SKIPPED = r" *([\d.]+)", r" *[\d.]+"
NAMESPACE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


@dataclass(frozen=True)
class Trial:
    name: str
    command: str
    limit_s: int
    patterns: dict[str, str]
    # The command goes on to measure other things, so it is stopped once it has printed every figure.
    stops_early: bool = False

    def figures(self, output: str) -> dict[str, str]:
        expanded = {name: it.replace("#", FIGURE).replace("~", SKIPPED) for name, it in self.patterns.items()}
        found = {name: re.search(pattern, output, re.MULTILINE) for name, pattern in expanded.items()}
        return {name: "/".join(match.groups()) for name, match in found.items() if match}


def burst(name: str, options: str, limit_s: int) -> Trial:
    patterns = {"s/cpu/B": r"custodied in# s.*CPU# s.*MB,# bytes", "stuck": r"(?s).*  # s:# in the log"}
    return Trial(name, f"$BENCH/intake_speed.py $PROGRAM burst --away {options}", limit_s, patterns)


def intake(name: str, options: str, limit_s: int) -> Trial:
    command = f"$BENCH/intake_speed.py $PROGRAM intake --keep $WORK/backlogs {options}"
    return Trial(name, command, limit_s, {"cpu/us": r"^\w+ ~~~ \|~~~ \|~ # #"})


def one_pass(mbps: int, options: str) -> Trial:
    command = f"$LAB pass --devices 20 --existing 2000 --kbits-per-s {mbps}000 {options} --backlog $WORK/pass-{mbps}"
    return Trial(f"pass{mbps}", command, 90, {"%": r"bodies:#% of the pass"})


def crowd(devices: int) -> Trial:
    patterns = {
        "p50/p95": r"records: p50# s, p95#",
        "ms/MB": r"CPU,# ms a device, and#",
        "KB": r"carried# KB down and#",
    }
    return Trial(f"crowd{devices}", f"$LAB crowd --devices {devices} --threads 4", 120, patterns)


def failover(failure: str) -> Trial:
    patterns = {"s/p99": r"(?s)and# s on the last" + r".*?before, and#" * 3}
    return Trial(failure, f"$TOOLS/hub-failover.py $PROGRAM --failure {failure}", 90, patterns)


FORK = Trial(
    "fork",
    'TIMEFORMAT="cpu %U %S"; time $LAB sim $WORK/fork --out $TMPDIR/result --threads 10 &&'
    " $BENCH/score.py $WORK/fork $TMPDIR/result",
    400,
    {
        "user/sys": r"^cpu# #",
        "MB": r"contacts moved# MB, and camps#",
        "B": r"update cost#",
        "never/late/ratio": r'(?s)"find": .*?"never":#.*?"late_h".*?"p95":#.*?"ratio".*?"p95":#',
    },
)
STRESS = Trial(
    "stress",
    "cp -r $WORK/shelter $TMPDIR &&"
    " $BENCH/shelter_stress.py $PROGRAM $TMPDIR/shelter --cores 10-13 --only start crowd import",
    240,
    {
        "find": r"^start +find +answers after#",
        "list": r"^start +missing +answers after#",
        "totals": r"^start +totals +answers after#",
        "MB": r"^the start:.*;# MB",
        "x800/s": r"^crowd +mix +x800 ~ at#",
        "write800": r"x800 .*\n.*writer .*p50#  p99#",
        "writeimp": r"^import +writer .*p50#  p99#",
        "imp": r"guests took#",
        "503": r"refusals.*503:#",
    },
)
REQUESTS = ["search", "find", "person", "read", "write", "missing", "describe", "public"]
LOAD = Trial(
    "load(p99/cpu/rate16)",
    "cp -r $WORK/shelter $TMPDIR && $TOOLS/shelter-load.py $PROGRAM $TMPDIR/shelter --cores 15-18 --seconds 4"
    f" --only {' '.join(REQUESTS)}",
    240,
    {"startcpu/MB": r"^after the start.*with# s of CPU.*memory#"}
    | {request: rf"^{request} +1 ~ ~ # #\n{request} +16 #" for request in REQUESTS},
)
DEVICE = Trial(
    "device",
    "$BENCH/device_speed.py $PROGRAM import backlog",
    130,
    {name: rf"^import/{name} # CPU.* #x" for name in ("people", "halls-of-50", "hall-of-1000")}
    | {"backlog": r"(?s)author-to-truck#.*truck-to-shelter#.*author-to-shelter#"},
)
FLASH = Trial("flash", "$TOOLS/flash-wear.py $PROGRAM", 150, {it: rf"every {it} s:# KB and#" for it in ("0.5", "2.5")})
IDLE = Trial(
    "idle", "$TOOLS/../scripts/idle-trial $PROGRAM 19 1", 240, {"packets/wakes": r"got# packets.*woke#"}, True
)
PASSES = [one_pass(2, ""), one_pass(20, ""), one_pass(100, "--round-trip-ms 10 --seconds 10")]
SUMMARIES = intake("summaries", "--backlog summaries --takers handheld --reports 0", 60)
PEOPLE = intake("people", "--backlog people --updates 20000 --takers shelter --reports 3000", 240)

# The cores of each lane, and its trials in order. STRESS and LOAD keep their shelters on four more cores each.
# The three lanes that share cores with LOAD's clients are almost idle.
LANES = [
    ("0-9", [FORK]),
    ("14", [STRESS]),
    ("19-20", [LOAD]),
    ("19-20", [IDLE]),
    ("19-20", [FLASH]),
    ("19-20", [failover(it) for it in ("crash", "freeze", "hang")]),
    ("21-24", [burst("burst40k", "--updates 40000", 130), DEVICE, crowd(10_000)]),
    ("25-26", [burst("burst15k", "--updates 15000 --kbps 2000", 240), crowd(1000)]),
    ("27-30", [*PASSES, SUMMARIES]),
    ("31", [PEOPLE]),
]


class Checkout:
    def __init__(self, root: Path, bench: Path) -> None:
        self.root, self.work = root, root / "target/benchmark"
        places = {
            "BENCH": bench,
            "TOOLS": Path(__file__).resolve().parent,
            "WORK": self.work,
            "PROGRAM": root / "target/release/floodline",
            "LAB": root / "target/release/floodline-lab",
        }
        self.environment = os.environ | {name: str(path) for name, path in places.items()}

    def must(self, command: str) -> None:
        subprocess.run(["bash", "-ec", command], cwd=self.root, env=self.environment, check=True)

    def prepare(self) -> None:
        shutil.rmtree(self.work, ignore_errors=True)
        self.work.mkdir(parents=True)
        with ThreadPoolExecutor() as pool:
            build = "cargo build --quiet --locked --release --bin floodline --bin floodline-lab"
            list(pool.map(self.must, [build, "$BENCH/make_scenario.py fork $WORK/fork"]))
            # The shelter is started once, since the first start of a release builds what later starts only read.
            shelter = pool.submit(
                self.must,
                "$LAB intake --days 0 --names $WORK/fork --keep --scratch $WORK/intake;"
                " mv $WORK/intake/*/1 $WORK/shelter; rm -r $WORK/intake;"
                " unshare --net bash -ec 'ip link set lo up; $TOOLS/shelter-load.py $PROGRAM $WORK/shelter"
                " --only missing --clients 1 --seconds 1'",
            )
            # Each of these trials keeps its backlog for the timed runs. A truck is the quickest taker.
            backlogs = [re.sub(r"--takers.*", "--takers truck --reports 0", it.command) for it in (SUMMARIES, PEOPLE)]
            list(pool.map(self.must, backlogs + [it.command for it in PASSES]))
            shelter.result()

    def run(self, trial: Trial, cores: str) -> str:
        scratch, log = self.work / f"scratch-{id(trial)}", self.work / f"{trial.name.split('(')[0]}.log"
        scratch.mkdir(exist_ok=True)
        command = ["taskset", "--cpu-list", cores, *NAMESPACE, "bash", "-c", f"ip link set lo up; {trial.command}"]
        # The command line remembers what a device has shown it, and refuses a copy of that device that is older.
        own = {"TMPDIR": str(scratch), "XDG_STATE_HOME": str(scratch), "PYTHONUNBUFFERED": "1"}
        began, environment = time.monotonic(), self.environment | own
        with log.open("w") as out, subprocess.Popen(command, env=environment, stdout=out, stderr=out) as process:
            is_whole = False
            while process.poll() is None and not is_whole and time.monotonic() < began + trial.limit_s:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(1)
                is_whole = trial.stops_early and len(trial.figures(log.read_text())) == len(trial.patterns)
            status = 0 if is_whole else process.poll()
            # Ending the namespace's first process ends all the others.
            process.send_signal(signal.SIGKILL)
        taken, output = time.monotonic() - began, log.read_text()
        shutil.rmtree(scratch, ignore_errors=True)
        words = [f"{name}={value}" for name, value in trial.figures(output).items()]
        if status is None:
            words.append("CUT")
        elif status:
            words.append(f"FAILED: {output.strip()[-90:]!r}")
        return f"{trial.name} [{taken:.0f}] {' '.join(words)}"

    def run_lane(self, cores: str, trials: list[Trial]) -> list[str]:
        has_crowd = "  crowd " in subprocess.check_output([self.environment["LAB"], "--help"], text=True)
        return [self.run(trial, cores) for trial in trials if has_crowd or not trial.name.startswith("crowd")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["prepare", "run"])
    parser.add_argument("checkout", type=Path)
    parser.add_argument("--bench", type=Path, required=True)
    options = parser.parse_args()
    if (os.cpu_count() or 0) < 32:
        parser.error("this computer has fewer than 32 cores")
    checkout = Checkout(options.checkout.resolve(), options.bench.resolve())
    if options.step == "prepare":
        checkout.prepare()
    elif not (checkout.work / "shelter").exists():
        parser.error("prepare this checkout first")
    else:
        with ThreadPoolExecutor(len(LANES)) as pool:
            for lines in pool.map(lambda lane: checkout.run_lane(*lane), LANES):
                print("\n".join(lines))


if __name__ == "__main__":
    main()

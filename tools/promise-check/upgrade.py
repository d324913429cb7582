"""Has an older program fill real folders and a drive, and checks that a newer one opens them with everything in them.

The older program's own answers are the reference. The first start is interrupted before each of its changes to a file.
"""

import itertools
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from clients import invent_name, invent_word
from machine import Json, Volume, request, shell, wait_for

FLEET = {
    "desk": "shelter,North",
    "phone": "handheld,North",
    "stray": "handheld,North",
    "stolen": "handheld,North",
    "drowned": "handheld,Hill",
    "truck": "truck,",
    "far-desk": "shelter,South",
}
# These depend on the moment of asking, or CHANGELOG.md says that they have changed.
UNSTABLE_KEYS = {"session", "seconds", "news", "news_age_s", "score", "message", "more", "next"}
BLOCK_BYTES = 4096
Question = tuple[str, str, Json | None]


class Node:
    """One device on loopback. Devices hear each other if they are started with the same `network`."""

    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self.host, self.session = folder, f"127.0.0.1:{port}", ""
        self.writes: list[tuple[Question, str]] = []
        self.process: subprocess.Popen[bytes]

    def configure(self, network: int) -> None:
        settings = (
            f'api = "{self.host}"\nlinks = "127.0.0.1:0"\ninterfaces = ["lo"]\ndiscovery_port = {9000 + network}\n'
        )
        (self.folder / "floodline.toml").write_text(settings)

    def start(self, program: Path, environment: dict[str, str] | None = None) -> None:
        command = [str(program), "--data", str(self.folder), "serve"]
        with Path("../devices.log").open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (environment or {}))
        wait_for(lambda: self.process.poll() is not None or "error" not in self.call("GET", "/status"), 60, 0.01)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        token = (self.folder / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        headers |= {"Floodline-Session": self.session} if self.session else {}
        code, text = request(self.host, method, "/v1" + path, json.dumps(body) if body else None, headers)
        reply: Json = json.loads(text) if code else {"error": "no_answer"}
        return reply

    def write(self, record: str, body: Json) -> str:
        body["key"] = f"key-{len(self.writes)}"
        question = ("PATCH", f"/records/{record}", body) if record else ("POST", "/records", body)
        reply = self.call(*question)
        assert "update" in reply, reply
        self.session = reply["session"]
        self.writes.append((question, reply["update"]))
        return str(reply["record"])


def differences(old: Any, new: Any, path: str) -> Iterator[str]:
    """The newer program may add keys to a reply and hits to a search, but no fields to a record."""
    if isinstance(old, dict) and isinstance(new, dict):
        keys = old.keys() | new.keys() if path.endswith(" fields") else old.keys() - UNSTABLE_KEYS
        for key in keys:
            before, after = old.get(key), new.get(key)
            if key == "hits":
                before, after = (
                    {it["record"]: it for it in hits or [] if it["score"] >= 1} for hits in (before, after)
                )
            yield from differences(before, after, f"{path} {key}")
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, (before, after) in enumerate(zip(old, new, strict=True)):
            yield from differences(before, after, f"{path} {index}")
    elif old != new:
        yield f"{path} was {str(old)[:200]}, and is {str(new)[:200]}"


class Upgrade:
    def __init__(self, old: Path, new: Path, folder: Path, seed: int) -> None:
        self.old, self.new, self.seed, self.rng = old, new, seed, random.Random(seed)
        self.scratch = folder / "scratch"
        self.scratch.mkdir(parents=True)
        shell(f"ip link set lo up; mount -t tmpfs tmpfs {self.scratch}")
        shell(f"cc -shared -fPIC -O1 -o {self.scratch}/crash.so {Path(__file__).with_name('crash.c')} -ldl")
        os.chdir(self.scratch)
        Path("list.csv").write_text("name,role,camp\n" + "".join(f"{name},{row}\n" for name, row in FLEET.items()))
        shell(f"({old} fleet create Check; {old} enrol --csv list.csv) >../enrol.log 2>&1")
        self.nodes = {name: Node(self.scratch / "devices" / name, 8000 + index) for index, name in enumerate(FLEET)}
        self.volume: Volume
        self.job = 0
        self.records: dict[str, str] = {}
        self.names: list[str] = []
        self.failures = 0

    def run(self) -> bool:
        self.fill()
        tasks = [partial(self.interrupt_migration, self.nodes[it]) for it in ("desk", "phone", "stray", "truck")]
        fork = multiprocessing.get_context("fork")
        jobs = [fork.Process(target=self.run_job, args=it) for it in enumerate([*tasks, self.take_drive])]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join()
            self.failures += job.exitcode != 0
        self.reunite()
        log = Path("../devices.log").read_text().splitlines()
        self.complain("the log", [it for it in log if "does not decode" in it or "panicked" in it])
        print("BROKEN" if self.failures else "Every check held.")
        return not self.failures

    def run_job(self, number: int, task: Callable[[], None]) -> None:
        """Runs in a process of its own, with its own volume, port and network."""
        self.job, self.volume = number, Volume(self.scratch / f"volume{number}")
        task()
        sys.exit(1 if self.failures else 0)

    def complain(self, situation: str, problems: list[str]) -> None:
        self.failures += bool(problems)
        if problems:
            print(f"{situation}: {len(problems)} differences, such as", *problems[:3], sep="\n    ", flush=True)

    def work(self, nodes: list[Node], writes: int) -> None:
        rng = self.rng
        for _ in range(writes):
            node, name = rng.choice(nodes), invent_name(rng) + rng.choice(["", "", " Çağrı", " 王", " فاطمة"])
            text = " ".join(invent_word(rng, 3) for _ in range(rng.randint(2, 400)))
            guest, notes = f"guest/{rng.randrange(4)}", text[: rng.choice([10, 400])]
            record = rng.choice(list(self.records)[: rng.choice([12, 100])] or [""])
            if record and rng.random() < 0.6 and node.call("GET", f"/records/{record}").get("kind"):
                edits: dict[str, list[Json]] = {
                    "person": [{"set": {"name": name}}, {"set": {"text": text}}, {"set": {"withheld": True}}],
                    "sighting": [{"set": {"place": text[:20]}}, {"unset": ["text"]}, {"set": {"age": len(text) % 90}}],
                    "supply": [{"add": {"quantity": -3}}, {"add": {"quantity": 7}}, {"set": {"quantity": len(text)}}],
                    "roster": [
                        {"set": {guest: {"name": name, "age": rng.randrange(90), "notes": notes}}},
                        {"unset": [guest]},
                    ],
                }
                node.write(record, dict(rng.choice(edits[self.records[record]])))
            else:
                creates: dict[str, Json] = {
                    "person": {"name": name, "status": "missing", "text": text},
                    "sighting": {"name": name, "status": "alive", "text": text},
                    "supply": {"item": text[:10], "quantity": 500},
                    "roster": {"place": text[:10]},
                }
                kind = rng.choice(list(creates))
                self.records[node.write("", {"kind": kind, "fields": creates[kind]})] = kind
            self.names.append(name)

    def fill(self) -> None:
        """Leaves disputes, a revocation, writes that are only on their phone, and writes that are only on a truck."""
        desk, phone, stray, stolen, drowned, truck, _ = self.nodes.values()

        def start(node: Node, network: int) -> None:
            node.configure(network)
            node.start(self.old)

        def settle(*nodes: Node) -> None:
            assert wait_for(lambda: not any(it.call("GET", "/status")["uncustodied"] for it in nodes), 180, 0.5)

        for node in (desk, phone, stray, stolen):
            start(node, 1)
        self.work([desk, desk, phone, stray, stolen], 300)
        settle(desk, phone, stray, stolen)
        stray.kill()
        start(stray, 2)
        self.work([desk, phone, stray], 150)
        stray.kill()
        start(stray, 1)
        start(truck, 1)
        settle(desk, phone, stray)
        desk.call("POST", f"/devices/{stolen.call('GET', '/status')['device']}/revoke")
        time.sleep(10)
        shell(f"mkdir drive; {self.old} --data {desk.folder} drive fill drive >../drive.log 2>&1")
        self.on_drive = {it: desk.call("GET", f"/records/{it}") for it in self.records}
        for node in (stolen, stray, truck):
            node.kill()
        for node, network in ((stray, 2), (drowned, 3)):
            start(node, network)
        self.work([desk, phone, stray, drowned], 100)
        start(truck, 3)
        # A camp with no laptop takes up to 15 seconds to choose its hub, and a pass takes 30.
        time.sleep(45)
        self.work([desk, phone, stray], 20)
        for node in (desk, phone, stray, drowned, truck):
            if self.rng.random() < 0.3:
                node.process.terminate()
                node.process.wait()
            node.kill()

    def copy_of(self, node: Node) -> Node:
        """A fresh copy of the device's folder on the volume, out of everybody's range."""
        copy = Node(self.volume.path / "data", 8100 + self.job)
        copy.session = node.session
        shutil.rmtree(copy.folder, ignore_errors=True)
        shutil.copytree(node.folder, copy.folder)
        copy.configure(10 + self.job)
        self.volume.sync()
        return copy

    def crash_at(self, change: int) -> dict[str, str]:
        return {"LD_PRELOAD": str(self.scratch / "crash.so"), "CRASH_AT": str(change)}

    def lose_unsynced(self, folder: Path, how: str) -> None:
        """A torn power cut keeps each unsynced block, and each unsynced change of length, with a chance of a half."""
        if how == "kill":
            return
        written = {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}
        self.volume.cut_power()
        for path, new in written.items():
            if how == "torn power cut" and path.exists() and (old := path.read_bytes()) != new:
                length = len(self.rng.choice([old, new]))
                versions = [
                    (a + b[len(a) :] if a is new else a).ljust(length, b"\0") for a, b in ((old, new), (new, old))
                ]
                blocks = (self.rng.choice(versions)[at : at + BLOCK_BYTES] for at in range(0, length, BLOCK_BYTES))
                path.write_bytes(b"".join(blocks)[:length])

    def interrupt_migration(self, node: Node) -> None:
        questions: list[Question] = [("GET", f"/records/{it}", None) for it in self.records]
        questions += [("GET", f"/updates/{update}/stage", None) for _, update in node.writes[::5]]
        questions += [("POST", "/search", {"name": it, "limit": 3}) for it in self.names[::20]]
        questions += [retry for retry, _ in node.writes[::10]]
        copy = self.copy_of(node)
        copy.start(self.old)
        reference = [(it, copy.call(*it)) for it in questions]
        copy.kill()
        assert not any("error" in reply for _, reply in reference)
        reference = [(it, reply) for it, reply in reference if reply.get("availability") != "unavailable_here"]
        for change in itertools.count(1):
            # Three consecutive seeds stop the device in each way at each point.
            how = ("kill", "power cut", "torn power cut")[(change + self.seed) % 3]
            copy = self.copy_of(node)
            copy.start(self.new, self.crash_at(change))
            # Part of a migration may be committed after the device has begun to answer.
            has_crashed = wait_for(copy.process.poll, 3, 0.01)
            copy.kill()
            self.lose_unsynced(copy.folder, how)
            copy.start(self.new)
            problems = [it for asked, old in reference for it in differences(old, copy.call(*asked), asked[1])]
            if FLEET[node.folder.name].startswith("truck"):
                # The scope of a vehicle's searches differs between releases.
                problems = [it for it in problems if " coverage scope was " not in it]
            copy.kill()
            self.complain(f"{node.folder.name}, {how} before change {change}", problems)
            if not has_crashed:
                print(f"{node.folder.name}: {len(reference)} answers compared at {change} points", flush=True)
                return

    def take_drive(self) -> None:
        """An empty shelter takes the old drive, loses its power on the way, and takes it again."""
        take = [str(self.new), "--data", str(self.volume.path / "data"), "drive", "take", "drive"]
        for point, change in enumerate(itertools.count(1, 3), 1):
            copy = self.copy_of(self.nodes["far-desk"])
            copy.start(self.new, self.crash_at(change))
            subprocess.run(take, capture_output=True, check=False)
            has_crashed = wait_for(copy.process.poll, 1, 0.01)
            copy.kill()
            self.lose_unsynced(copy.folder, self.rng.choice(["power cut", "torn power cut"]))
            copy.start(self.new)
            done = subprocess.run(take, capture_output=True, text=True, check=False)
            problems = [done.stderr] if done.returncode else []
            for record, old in self.on_drive.items():
                problems += differences(old, copy.call("GET", f"/records/{record}"), record)
            copy.kill()
            self.complain(f"the drive, with a power cut before change {change}", problems)
            if not has_crashed:
                print(f"the drive: {len(self.on_drive)} records compared at {point} points", flush=True)
                return

    def reunite(self) -> None:
        """The upgraded devices meet. The shelter must get every write whole, including the destroyed phone's."""
        desk = self.nodes["desk"]
        counts = dict.fromkeys(self.records, 0)
        for node in self.nodes.values():
            for (method, path, _), update in node.writes:
                counts[path.split("/")[2] if method == "PATCH" else update] += 1

        def missing() -> list[str]:
            views = {it: desk.call("GET", f"/records/{it}") for it in counts}
            states = {
                it: (view.get("availability"), view.get("version", {}).get("updates")) for it, view in views.items()
            }
            return [
                f"{it} is {states[it]}, of {count}" for it, count in counts.items() if states[it] != ("whole", count)
            ]

        for name in ("desk", "phone", "stray", "truck"):
            self.nodes[name].configure(1)
            self.nodes[name].start(self.new)
        wait_for(lambda: not missing(), 120, 2)
        self.complain("after the devices have met", missing())
        print(f"together: {sum(counts.values())} writes looked for")

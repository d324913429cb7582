"""A fleet of real processes in eight camps. Each has its own network and disk, and each camp is a bridge."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from machine import Json, Volume, request, shell, wait_for

# Hills has three shelters and a camp with none. Plain has two and Coast has one, so both need other districts' shelters.
CAMPS = {
    "Crag": ("Hills", "crag-desk crag-1 crag-2 crag-spare"),
    "Tarn": ("Hills", "tarn-desk tarn-1"),
    "Fell": ("Hills", "fell-desk"),
    "Moor": ("Hills", "moor-1 moor-2 moor-3"),
    "Mart": ("Plain", "mart-desk mart-1 mart-2"),
    "Barn": ("Plain", "barn-desk barn-1"),
    "Quay": ("Coast", "quay-desk quay-1 quay-2"),
    "Dune": ("Coast", "dune-1"),
}
ROUTES = {
    "hills-truck": ("Hills", "Crag Tarn Moor Fell"),
    "plain-truck": ("Plain", "Mart Barn"),
    "coast-truck": ("Coast", "Quay Dune"),
    "border-truck": ("border", "Crag Mart Quay"),
}
# The first end dials the second. Two are thin links, one of them across a border, and the last carries everything.
UPLINKS = [("crag-desk", "quay-desk", "thin"), ("mart-desk", "barn-desk", "thin"), ("tarn-desk", "fell-desk", "full")]
CAPACITIES = {"handheld": 64_000_000, "truck": 400_000_000, "shelter": 400_000_000, "headquarters": 400_000_000}
# The first is the default. The last has three districts too.
LAYOUTS = ("three-districts", "one-district", "headquarters")
# Hubs, phones that are not hubs, a camp with no laptop and a lone phone each have a way out to the headquarters.
ONLINE = ("crag-desk", "tarn-1", "moor-2", "mart-1", "barn-desk", "quay-desk", "dune-1")


class World:
    def __init__(self, programs: list[Path], folder: Path, seed: int, layout: str) -> None:
        """Every device starts with the first program. Some are upgraded to the last."""
        self.program, self.next_program = programs[0], programs[-1]
        self.folder, self.seed, self.layout = folder, seed, layout
        self.uplinks = list(UPLINKS)
        self.scratch = folder / "scratch"
        self.scratch.mkdir(parents=True)
        shell(f"mount -t tmpfs tmpfs {self.scratch}")
        shell(f"cc -shared -fPIC -O1 -o {self.scratch}/clock.so {Path(__file__).with_name('clock.c')} -ldl")
        (self.scratch / "offset").write_bytes(bytes(8))
        self.began, self.skipped_s = time.monotonic(), 0
        self.history = (folder / "history.jsonl").open("w", encoding="utf-8")
        self.history_lock = threading.Lock()
        self.load_over = threading.Event()
        self.threads: list[threading.Thread] = []
        self.devices: dict[str, Device] = {}
        self.closed_camps: set[str] = set()
        self.stops = 0
        self.routes = {name: route.split() for name, (_, route) in ROUTES.items()}
        if seed % 3 == 0:
            # This road passes no first publisher, and its stops in two districts have no laptop.
            self.routes["border-truck"] = ["Moor", "Barn", "Dune"]
        self._enrol()
        self._lay_uplinks()
        if layout == "headquarters":
            self._found_headquarters()

    def _enrol(self) -> None:
        rows = [
            (name, "shelter" if name.endswith("desk") else "handheld", camp, district)
            for camp, (district, names) in CAMPS.items()
            for name in names.split()
        ]
        rows += [(name, "truck", "", district) for name, (district, _) in ROUTES.items()]
        is_divided = self.layout != "one-district"
        lines = (",".join(it if is_divided else it[:3]) for it in [("name", "role", "camp", "district"), *rows])
        (self.scratch / "list.csv").write_text("\n".join(lines))
        for words in ("fleet create Check", "enrol --csv list.csv", "delegate mart-desk"):
            self._coordinate(words)
        for camp, (district, _) in CAMPS.items():
            shell(f"ip link add name {camp} up type bridge mcast_snooping 0")
            self.note("camp", camp=camp, district=district if is_divided else "")
        for name, role, camp, _ in rows:
            Device(self, name, role, camp)

    def _coordinate(self, words: str) -> None:
        shell(f"cd {self.scratch}; {self.program} {words} >>{self.folder}/enrol.log 2>&1")

    def _found_headquarters(self) -> None:
        """Each way out reaches the headquarters and nothing else, and is cut like any other uplink."""
        self._coordinate("enrol base --headquarters 10.3.0.1:7351 --capacity 400MB")
        Device(self, "base", "headquarters", "").plug("backbone", "wan0", "10.3.0.1")
        shell("ip link add name internet up type bridge; ip link set backbone master internet")
        for number, name in enumerate(ONLINE, len(self.uplinks)):
            self.devices[name].plug(f"sky{number}e1", "wan0", f"10.3.0.{number}")
            shell(f"ip link set sky{number}e1 master internet; bridge link set dev sky{number}e1 isolated on")
            self.uplinks.append((name, "base", "full"))
            self.set_uplink(number, up=True)

    def _lay_uplinks(self) -> None:
        for number, (caller, callee, kind) in enumerate(UPLINKS):
            shell(f"ip link add name sky{number} up type bridge")
            for end, name in enumerate((caller, callee), 1):
                self.devices[name].plug(f"sky{number}e{end}", "uplink", f"10.2.{number}.{end}")
                shell(f"ip link set sky{number}e{end} master sky{number}")
            peer = f'"10.2.{number}.2:7351"'
            thin = f"thin_links = [{{ peer = {peer}, bits_per_s = 48000 }}]"
            self.devices[caller].settings = thin if kind == "thin" else f"peers = [{peer}]"
            self.set_uplink(number, up=True)

    def set_uplink(self, number: int, up: bool) -> None:
        start, (caller, callee, kind) = self.now(), self.uplinks[number]
        if callee == "base":
            shell(f"bridge link set dev sky{number}e1 state " + ("forwarding" if up else "disabled"))
        else:
            shell(f"ip link set sky{number}e1 " + (f"master sky{number}" if up else "nomaster"))
        self.note("uplink", start=start, ends=(caller, callee), kind=kind, up=up)

    def now(self) -> float:
        """Seconds since the run began, by the devices' clocks."""
        return time.monotonic() - self.began + self.skipped_s

    def skip(self, hours: float) -> None:
        start, offset = self.now(), self.skipped_s + round(hours * 3600)
        with (self.scratch / "offset").open("r+b") as file:
            file.write(offset.to_bytes(8, "little"))
        self.skipped_s = offset
        self.note("skip", start=start)

    def note(self, what: str, **details: Any) -> None:
        line = json.dumps({"what": what, "end": self.now(), **details})
        with self.history_lock:
            print(line, file=self.history, flush=True)

    def rng(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def living(self, role: str = "") -> list["Device"]:
        return [it for it in list(self.devices.values()) if it.in_service and role in ("", it.role)]

    def spawn(self, task: Callable[..., object], *arguments: object) -> None:
        def run() -> None:
            try:
                task(*arguments)
            except Exception:
                self.note("harness failed", trace=traceback.format_exc())
                raise

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        self.threads.append(thread)

    def join(self) -> None:
        while self.threads:
            self.threads.pop().join()

    def tour(self, stops: int) -> None:
        """Moves every vehicle along its route, with no pass cut short."""
        for _ in range(stops):
            self.stops += 1
            for name, route in self.routes.items():
                self.devices[name].move(route[self.stops % len(route)])
            time.sleep(4)


class Device:
    def __init__(self, world: World, name: str, role: str, home: str) -> None:
        self.world, self.name, self.role, self.home = world, name, role, home
        self.index, self.program = len(world.devices) + 1, world.program
        self.camp = self.settings = self.token = ""
        self.disks_lost, self.in_service = 0, False
        self.capacity = CAPACITIES[role]
        self.process: subprocess.Popen[bytes]
        self.fault_lock = threading.RLock()
        self.volume = Volume(world.scratch / name)
        self.folder = self.volume.path / "data"
        self.enrolment = world.scratch / "devices" / name
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self.namespace = holder.pid
        self.enter = f"nsenter --net=/proc/{holder.pid}/ns/net"
        self.plug(f"radio{self.index}", "wlan0", f"10.0.0.{self.index}")
        # Clients have a wire of their own, which is never cut.
        self.plug(f"client{self.index}", "api0", f"10.1.{self.index}.2")
        shell(f"ip address add 10.1.{self.index}.1/24 dev client{self.index}; {self.enter} ip link set lo up")
        if role == "truck":
            rate = "root tbf rate 2mbit burst 16k latency 200ms"
            shell(f"tc qdisc add dev radio{self.index} {rate}; {self.enter} tc qdisc add dev wlan0 {rate}")
        world.devices[name] = self
        self.move(home)

    def plug(self, outer: str, inner: str, address: str) -> None:
        shell(f"""ip link add name {outer} up type veth peer name {inner} netns {self.namespace}
            {self.enter} sh -ec 'ip address add {address}/24 brd + dev {inner}; ip link set dev {inner} up'""")

    def note(self, what: str, **details: Any) -> None:
        self.world.note(what, device=self.name, **details)

    def host(self, disk: int) -> str:
        """Each disk has its own port, so no answer can be attributed to the wrong disk."""
        return f"10.1.{self.index}.2:{7400 + disk}"

    def call(self, method: str, path: str, body: Json | None = None, session: str = "", disk: int = -1) -> Json:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        if session:
            headers["Floodline-Session"] = session
        host = self.host(self.disks_lost if disk < 0 else disk)
        code, text = request(host, method, "/v1" + path, json.dumps(body) if body else None, headers)
        reply: Json = json.loads(text) if code else {"error": "no_answer", "message": text}
        return reply

    def _command(self, folder: Path, *words: str) -> list[str]:
        clock = [f"LD_PRELOAD={self.world.scratch}/clock.so", f"CLOCK_OFFSET_FILE={self.world.scratch}/offset"]
        return [*self.enter.split(), "env", *clock, str(self.program), "--data", str(folder), *words]

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = self._command(self.folder if self.in_service else self.enrolment, *words)
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)

    def move(self, camp: str) -> None:
        """An empty name puts the device out of everybody's range."""
        start, self.camp = self.world.now(), camp
        shell(f"ip link set radio{self.index} " + (f"master {camp}" if camp else "nomaster"))
        self.note("move", start=start, camp=camp)

    def commission(self) -> None:
        self._install(self.enrolment)
        self.start()
        self.in_service = True
        number = self.call("GET", "/status")["device"]
        self.note("device", role=self.role, home=self.home, capacity=self.capacity, number=number)

    def _install(self, source: Path) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        shutil.copytree(source, self.folder)
        settings = f'api = "{self.host(self.disks_lost)}"\ninterfaces = ["wlan0"]\ncapacity = {self.capacity}\n'
        (self.folder / "floodline.toml").write_text(settings + self.settings)
        self.token = (self.folder / "token").read_text().strip()
        self.volume.sync()

    def start(self) -> None:
        with (self.world.folder / f"{self.name}.log").open("a") as log:
            self.process = subprocess.Popen(self._command(self.folder, "serve"), stdout=log, stderr=log)
        wait_for(lambda: self.process.poll() is not None or "error" not in self.call("GET", "/status"), 60)
        self.note("up")

    def kill(self, power_cut: bool = False) -> None:
        if self.process.poll() is not None:
            self.note("exited", code=self.process.returncode)
        self.note("down", how="power cut" if power_cut else "kill")
        self.process.kill()
        self.process.wait()
        self.note("size", bytes=sum(it.stat().st_size for it in self.folder.rglob("*") if it.is_file()))
        if power_cut:
            self.volume.cut_power()

    def pause(self) -> None:
        self.note("down", how="pause")
        self.process.send_signal(signal.SIGSTOP)
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        self.note("up")

    def back_up(self) -> None:
        with self.fault_lock:
            self.note("backup", disk=self.disks_lost)
            self.pause()
            shutil.copytree(self.folder, self.world.scratch / f"{self.name}.backup")
            self.resume()

    def lose_disk(self, how: str) -> None:
        """`how` is "wipe", "roll back" or "destroy". Requests that are under way get no warning."""
        with self.fault_lock:
            self.kill()
            self.note("loss", how=how, disk=self.disks_lost)
            self.disks_lost += 1
            if how == "destroy":
                self.in_service = False
                return
            self._install(self.enrolment if how == "wipe" else self.world.scratch / f"{self.name}.backup")
            self.start()

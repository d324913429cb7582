"""Plain `floodline serve` processes, each in its own network namespace. A camp is a bridge."""

import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import threading
import time


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Record:
    """All that happens, a JSON line each. Times are seconds since 1970."""

    def __init__(self, file):
        self.file, self.lock = open(file, "w", encoding="utf-8"), threading.Lock()

    def note(self, what, **details):
        line = json.dumps({"what": what, "at": time.time(), **details})
        with self.lock:
            print(line, file=self.file, flush=True)


class Device:
    def __init__(self, flood, name, role, camp):
        self.record, self.name, self.role = flood.record, name, role
        self.folder = flood.folder / "devices" / name
        self.log = open(flood.folder / f"{name}.log", "a", encoding="utf-8")
        self.port = len(flood.devices) + 1
        self.address = f"10.1.{self.port}.2"
        self.process, self.gone, self.disks_lost, self.heaviest = None, False, 0, 0
        self.clock_error_s = flood.clock_errors_s.get(name, 0)
        self.clock_file = flood.folder / f"{name}.clock"
        self.busy = threading.Lock()
        hold_open = ["unshare", "--net", "sh", "-c", "echo; exec sleep inf"]
        self.namespace = subprocess.Popen(hold_open, stdout=subprocess.PIPE)
        self.namespace.stdout.readline()
        port, pid = self.port, self.namespace.pid
        inside = f"nsenter --net=/proc/{pid}/ns/net"
        self.floodline = [*inside.split(), flood.program, "--data", self.folder]
        # The client's own wire is never cut, and Floodline is told not to broadcast on it.
        shell(f"""ip link add name radio{port} up type veth peer name wlan0 netns {pid}
            ip link add name client{port} up type veth peer name api0 netns {pid}
            ip address add 10.1.{port}.1/24 dev client{port}
            {inside} sh -ec 'ip address add 10.0.0.{port}/24 dev wlan0; ip address add {self.address}/24 dev api0
                for link in lo wlan0 api0; do ip link set $link up; done'""")
        if role == "truck":
            slow = "root tbf rate 2mbit burst 16k latency 200ms"
            shell(f"tc qdisc add dev radio{port} {slow}; {inside} tc qdisc add dev wlan0 {slow}")
        self.move(camp)

    def note(self, what, **details):
        self.record.note(what, device=self.name, **details)

    def command(self, *words):
        done = self.attempt(*words)
        self.note("command", words=list(map(str, words)), code=done.returncode, said=done.stdout + done.stderr)
        return done.stdout

    def attempt(self, *words):
        return subprocess.run([*self.floodline, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def configure(self, capacity):
        settings = f'capacity = {capacity}\napi = "0.0.0.0:7350"\ninterfaces = ["wlan0"]\n'
        (self.folder / "floodline.toml").write_text(settings)
        self.note("enrolled", role=self.role, capacity=capacity, clock_error_s=self.clock_error_s)

    def move(self, camp):
        self.camp = camp
        shell(f"ip link set radio{self.port} " + (f"master {camp}" if camp else "nomaster"))
        self.note("moved", camp=camp)

    def set_clock(self, error_s):
        """If it was started with movable clocks, its steady clock moves too, as if it had run for that long."""
        self.clock_error_s = error_s
        (draft := self.clock_file.with_suffix(".draft")).write_text(f"{error_s:+}")
        draft.replace(self.clock_file)
        self.note("clock set", clock_error_s=error_s)

    def start(self, movable_clocks=False):
        environment = dict(os.environ)
        if movable_clocks:
            self.set_clock(self.clock_error_s)
            environment |= {"FAKETIME_TIMESTAMP_FILE": str(self.clock_file), "FAKETIME_NO_CACHE": "1", "DONT_FAKE_MONOTONIC": "0"}
        elif self.clock_error_s:
            environment |= {"FAKETIME": f"{self.clock_error_s:+}", "DONT_FAKE_MONOTONIC": "1"}
        if movable_clocks or self.clock_error_s:
            [environment["LD_PRELOAD"]] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        self.process = subprocess.Popen([*self.floodline, "serve"], stdout=self.log, stderr=self.log, env=environment)
        self.note("up")

    def stop(self, how=signal.SIGKILL):
        if self.process.poll() is not None:
            self.note("stopped by itself", code=self.process.returncode)
        self.note("down")
        self.process.send_signal(how)
        self.process.wait()

    def pause(self, meanwhile):
        self.note("down")
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        meanwhile()
        self.process.send_signal(signal.SIGCONT)
        self.note("up")

    def copy_disk(self):
        shutil.copytree(self.folder, self.folder.with_suffix(".old"), dirs_exist_ok=True)

    def restore_disk(self, only_the_store=False):
        """With only the store, the command line still has its session."""
        self.stop()
        old = self.folder.with_suffix(".old")
        if only_the_store:
            shell(f"rm {self.folder}/store.*; find {old} -name 'store.*' -exec cp -p {{}} {self.folder} ';'")
        else:
            shutil.rmtree(self.folder)
            shutil.copytree(old, self.folder)
        self.disks_lost += 1
        self.note("lost its disk")
        self.start()

    @contextlib.contextmanager
    def opened_up(self, harmless=False):
        """Its store's bytes, to be changed while it is stopped. Harmless damage may cost time, and nothing else."""
        self.stop(signal.SIGINT)
        yield (store := bytearray((self.folder / "store.db").read_bytes()))
        (self.folder / "store.db").write_bytes(store)
        self.disks_lost += not harmless
        self.note("bit flipped" if harmless else "lost its disk")
        self.start()

    def in_clear(self):
        """Its store's bytes, each where its ciphertext is."""
        return subprocess.run([*self.floodline, "verify", "--in-clear"], check=True, capture_output=True).stdout

    def damage_disk(self, text=None):
        """In the middle, or where the text is."""
        with self.opened_up() as store:
            at = self.in_clear().index(text.encode()) if text else len(store) // 2
            store[at : at + 30] = b"mud" * 10

    def throttle(self, rate):
        """What it can receive."""
        shell(f"tc qdisc replace dev radio{self.port} root tbf rate {rate} burst 16k latency 200ms")

    def destroy(self):
        self.gone = True
        self.stop()
        self.move(None)
        shutil.rmtree(self.folder)
        self.note("lost its disk", destroyed=True)

    def bytes_on_disk(self):
        try:
            return sum(file.stat().st_size for file in self.folder.iterdir())
        except OSError:
            return 0


class Client:
    """One careful client of one device, as docs/api.md describes."""

    def __init__(self, device, name):
        self.device, self.name, self.session = device, name, ""
        self.connection, self.process = None, None

    def ask(self, verb, method, path, body=None, **details):
        began, disk = time.time(), self.device.disks_lost
        try:
            token = (self.device.folder / "token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Floodline-Session": self.session}
            headers["Content-Type"] = "application/json"
            if not self.connection or self.process is not self.device.process:
                self.process = self.device.process
                self.connection = http.client.HTTPConnection(self.device.address, 7350, timeout=8)
            self.connection.request(method, "/v1" + path, body and json.dumps(body), headers)
            response = self.connection.getresponse()
            reply = json.load(response)
            details |= {"code": response.status, "header": response.getheader("Floodline-Session")}
            self.session = reply.get("session") or self.session
        except (OSError, http.client.HTTPException):
            self.connection, reply = None, {"error": "no answer"}
        self.device.note(verb, client=self.name, began=began, disk=disk, sent=body, reply=reply, **details)
        return reply

    def read(self, record, **details):
        return self.ask("read", "GET", f"/records/{record}", record=record, **details)

    def new_session(self):
        self.session = ""
        self.device.note("new session", client=self.name)

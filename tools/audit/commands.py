"""A clerk in the north follows the guides at the command line, and makes the mistakes that people make."""

import json
import os
import socket
import subprocess
import threading
import urllib.error
import urllib.parse
import urllib.request

from devices import Client, Device, shell
from mending import PARITY
from scenes import Scene, is_whole, status

UNKNOWN = "999-00000000-1"
ETH_P_ALL = 3


class Commands(Scene):
    scripted = ["ana", "bo", "clerk", "helper"]

    def fleet(self):
        return [device for device in super().fleet() if device[0] != "helper"]

    def play(self, ana, bo):
        clerk, desk = self.clerk(), self.person("north-desk")
        self.wait_for_hub(clerk)
        threading.Thread(target=self.eavesdrop, args=[clerk, heard := []], daemon=True).start()
        for step in self.mistakes, self.enrolment, self.files, self.kiosk, self.drives, self.full_drive, self.stranding:
            step(clerk, desk)
        air = b"".join(heard)
        self.expect("0 the eavesdropper hears the radio", len(air) > 20_000, clerk, len(air))
        self.expect("6 no name or text crosses the radio in the clear", not self.is_legible(air), clerk)

    def refused(self, promise, person, *words):
        done = person.device.attempt(*words)
        self.expect(promise, done.returncode in (1, 2) and "error: " in done.stderr, person, *map(str, words), done.stderr)

    def make(self, clerk, *words):
        return json.loads(clerk.device.command("--json", *words) or "{}").get("record", UNKNOWN)

    def mistakes(self, clerk, desk):
        person = self.make(clerk, "report", clerk.invent_name())
        roster, supply = self.make(clerk, "roster", "create", "Hall"), self.make(clerk, "supply", "create", "water", "200")
        for words in (
            ("roster", "check-in", person, "Bo Chen"),
            ("roster", "check-in", supply, "Bo Chen"),
            ("supply", "hand-out", roster, "3"),
            ("supply", "receive", person, "3"),
            ("edit", person),
            ("edit", person, "--add", "name=3"),
            ("edit", person, "--set", "text=" + "x" * 120_000),
        ):
            self.refused("6 a mistaken write is refused", clerk, *words)
        for record in person, roster, supply:
            self.expect("6 and writes nothing", clerk.read(record)["version"]["updates"] == 1, clerk, record)
        for _ in range(2):
            clerk.device.command("supply", "hand-out", supply, "12", "--key", "once")
        self.expect("3 a command's key counts once", clerk.read(supply)["fields"]["quantity"][0]["value"] == 188, clerk)
        for who, *words in (
            (desk, "lost", "bo"),
            (desk, "revoke", "bo"),
            (desk, "revoke", "nobody", "--yes"),
            (desk, "invite", "--lasts", "2h"),
            (clerk, "lost", "bo", "--yes"),
            (clerk, "revoke", "bo", "--yes"),
            (clerk, "invite"),
            (clerk, "serve"),
            (clerk, "verify"),
            (clerk, "fetch", UNKNOWN, "--wait", "1"),
        ):
            self.refused("6 a command that must not go ahead is refused", who, *words)
        unknown = clerk.read(UNKNOWN)
        self.expect("5 an unknown record is unavailable here", unknown.get("availability") == "unavailable_here", clerk)
        for path in "/v1/status", f"/v1/records/{person}", "/v1/stranded", "/metrics":
            self.expect("6 the API needs its token", browse(clerk.device, path)[0] == 401, clerk, path)

    def enrolment(self, clerk, desk):
        (self.folder / "bad.csv").write_text("name,role,camp\ngood,handheld,north\nodd,boat,north\nbo,handheld,north\n")
        enrol = [self.program, "enrol", "--csv", "bad.csv"]
        done = subprocess.run(enrol, cwd=self.folder, capture_output=True, text=True)
        named = "line 3" in done.stderr and "line 4" in done.stderr
        nobody = done.returncode and not (self.folder / "devices" / "good").exists()
        self.expect("6 bad lines are all named, and enrol nobody", named and nobody, clerk, done.stderr)
        code = Client(desk.device, "host").ask("invite", "POST", "/invitations", {"seconds": 600})["code"]
        self.add("helper", "handheld", "north", code)
        self.devices["second"] = second = Device(self, "second", "handheld", "north")
        second.gone = True
        self.refused("6 a code works once", Client(second, "second"), "join", code, "--name", "second")
        secrets = [clerk.device.folder / name for name in ("device.key", "fleet", "token")]
        for file in secrets:
            file.chmod(0o644)
        self.restart(clerk)
        self.expect("6 a start tightens the secrets' files", not any(it.stat().st_mode & 0o077 for it in secrets), clerk)

    def files(self, clerk, desk):
        (file := self.folder / "supplies.csv").write_text("place,item,quantity\nHall,=rice(),3\nHall,oil,many\n")
        for _ in range(2):
            done = clerk.device.attempt("import", "supplies", file)
            self.expect("6 an import names its bad rows", done.returncode == 1 and "line 3" in done.stdout + done.stderr, clerk)
        arrived = lambda: "rice" in desk.device.attempt("export", "supplies").stdout
        self.wait_for("6 an import keeps its good rows", desk, arrived)
        desk.device.attempt("import", "supplies", file)
        exported = desk.device.command("export", "supplies")
        self.expect("6 importing again adds nothing, even elsewhere", exported.count("rice") == 1, desk, exported)
        self.expect("6 an export has no cell that would run", "'=rice()" in exported, desk, exported)

    def kiosk(self, clerk, desk):
        def page(name):
            return browse(desk.device, "/?q=" + urllib.parse.quote(name))[1].replace(name, "NAME").partition('id="results"')[2]

        people = {
            "adult": {"age": 40},
            "child": {"age": 9},
            "dead": {"age": 40, "status": "dead"},
            "withheld": {"age": 40, "withheld": True},
        }
        names = {who: clerk.invent_name() for who in people}
        for who, fields in people.items():
            last = clerk.file(name=names[who], place="<i>Mill</i>", contact="Secret tent", text="Secret note", **fields)
        self.wait_for("6 a clerk's writes reach the desk", desk, lambda: "whole" in desk.device.attempt("--json", "read", last).stdout)
        pages = {who: page(name) for who, name in names.items()}
        self.expect("6 the kiosk places an adult, and escapes the text", "&lt;i&gt;Mill" in pages["adult"], desk, pages["adult"])
        for who in "child", "dead":
            discreet = "Ask at the desk" in pages[who] and "Mill" not in pages[who] and "dead" not in pages[who].lower()
            self.expect("6 the kiosk sends children and the dead to the desk", discreet, desk, pages[who])
        self.expect("6 the kiosk shows no contact or note", "Secret" not in "".join(pages.values()), desk)
        before_news = lambda text: text.partition("<aside")[0]
        alike = before_news(pages["withheld"]) == before_news(page(clerk.invent_name()))
        self.expect("6 the kiosk treats the withheld as unheard of", alike, desk, pages["withheld"])
        self.expect("6 the kiosk needs most of a name", "Mill" not in page(names["adult"][:4]), desk)
        exported = desk.device.command("export", "people")
        self.expect("6 an export leaves out the withheld", names["adult"] in exported and names["withheld"] not in exported, desk)
        codes = [browse(desk.device, "/?q=ana+ruiz")[0] for _ in range(130)]
        self.expect("6 the kiosk limits its searches", 429 in codes, desk, sorted(set(codes)))

    def drives(self, clerk, desk):
        (drive := self.folder / "usb").mkdir()
        for _ in range(2):
            desk.device.command("drive", "fill", drive)
        files = [file for file in drive.rglob("*") if file.is_file()]
        hidden = files and not any(self.is_legible(file.read_bytes()) for file in files)
        self.expect("6 a drive has nothing in the clear", hidden, desk)
        # Whatever the far laptop takes from it is judged with the rest of what it shows.
        for file in sorted(files, key=os.path.getsize)[-2:]:
            spoilt = bytearray(file.read_bytes())
            spoilt[self.random.randrange(len(spoilt))] ^= 1
            file.write_bytes(spoilt)
        done = self.devices["hill-desk"].attempt("drive", "take", drive)
        self.expect("6 a spoilt drive does no harm", done.returncode in (0, 1), desk, done.stdout + done.stderr)

    def full_drive(self, clerk, desk):
        """Something else fills the drive that the clerk's folder is on."""
        folder = clerk.device.folder
        clerk.device.stop()
        shell(f"cp -a {folder} {folder}.moving; mount -t tmpfs -o size=20m drive {folder}; cp -a {folder}.moving/. {folder}")
        clerk.device.start()
        self.wait_for_hub(clerk)
        saved = [clerk.file(text=clerk.prose(4000)) for _ in range(20)]
        shell(f"cat /dev/zero > {folder}/films 2> /dev/null || true")
        saved += [clerk.file(text=clerk.prose(4000)) for _ in range(200)]
        self.expect("2 writes to a full drive are refused", None in saved, clerk)
        (folder / "films").unlink()
        self.wait_for("2 a device carries on once its drive has room", clerk, clerk.file)
        self.wait_for_all("2 a full drive costs no acknowledged write", clerk, filter(None, saved), is_whole)

    def stranding(self, clerk, desk):
        """Damage takes a write, its parity, and the parity of the pages."""
        self.wait_for_hub(clerk)
        supply = self.make(clerk, "supply", "create", "flour", "100")
        self.wait_for_stage(clerk, supply, "custodied", "lasting")
        clerk.device.move(None)
        clerk.file(name=(name := clerk.invent_name()))
        for _ in range(5):
            clerk.device.command("supply", "hand-out", supply, "10")
        with clerk.device.opened_up() as store:
            store[:] = store.replace(name.encode(), b"m" * len(name))
            store[PARITY] = self.random.randbytes(len(store[PARITY]))
        self.wait_to_answer(clerk)
        clerk.device.move("north")
        clerk.new_session()
        self.wait_for("1 stranded writes are counted", clerk, lambda: status(clerk).get("stranded") == 5)
        self.wait_for_hub(clerk)
        for _ in range(2):
            clerk.device.command("stranded", "--write-again", "--new-session")
        last = self.make(clerk, "sighting", clerk.invent_name())
        self.wait_for_all("1 a device writes on after a repair", clerk, [last], is_whole)
        clerk.device.command("stage", last, "--until", "custodied", "--wait", "120")
        count = json.loads(desk.device.command("--json", "read", supply))["fields"]["quantity"]
        self.expect("1 stranded writes are written again, once", [it["value"] for it in count] == [50], clerk, count)

    def eavesdrop(self, clerk, heard):
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)) as radio:
            radio.bind((f"radio{self.devices['north-1'].port}", 0))
            while not self.quiet.is_set():
                heard.append(radio.recv(70_000))

    def is_legible(self, data):
        return any(word.encode() in data for word in ["Secret ", *(name for _, name in self.named[:300])])


def browse(device, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{device.address}:7350{path}") as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, ""

//! One shelter's laptop on its own, set up with the commands that a coordinator would use.

use std::io::Write;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;

use floodline_api::{Create, Kind, RecordId, Reply, Request};
use floodline_client::Client;
use floodline_lab::find_program;
use floodline_node::{Folder, Setup};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::browser::Browser;
use crate::ports::unused_address;
use crate::until;

pub const PASSWORD: &str = "high ground";

pub struct Laptop {
    pub url: String,
    pub scratch: Arc<TempDir>,
    name: &'static str,
    /// Lines for its `floodline.toml`.
    peers: String,
    /// In seconds.
    clock_ahead: i64,
    process: Option<Child>,
}

impl Laptop {
    pub fn start() -> Self {
        let mut laptop = Self::enrol();
        laptop.serve(&unused_address());
        laptop
    }

    /// A laptop, and a handheld of its camp that is in range of it.
    pub fn with_phone() -> (Self, Self) {
        Self::with_neighbour("phone", &["--role", "handheld", "--camp", "North"])
    }

    pub fn with_neighbour(name: &'static str, options: &[&str]) -> (Self, Self) {
        let mut laptop = Self::enrol();
        laptop.says(&[&["enrol", name], options].concat());
        laptop.serve(&unused_address());
        let links = Folder::open(laptop.folder()).unwrap().addresses().unwrap().links.unwrap();
        let (scratch, peers) = (laptop.scratch.clone(), format!("peers = ['{links}']"));
        let mut neighbour = Self { url: String::new(), scratch, name, peers, clock_ahead: 0, process: None };
        neighbour.serve(&unused_address());
        (laptop, neighbour)
    }

    pub fn with_a_phone_that_it_has_not_met() -> (Self, Self) {
        let mut laptop = Self::enrol();
        laptop.says(&["enrol", "phone", "--role", "handheld", "--camp", "North"]);
        let (scratch, peers) = (laptop.scratch.clone(), String::new());
        let mut phone = Self { url: String::new(), scratch, name: "phone", peers, clock_ahead: 0, process: None };
        laptop.serve(&unused_address());
        phone.serve(&unused_address());
        (laptop, phone)
    }

    /// The laptops of two camps, which are out of each other's range until they `meet`.
    pub fn two_camps() -> (Self, Self) {
        let mut north = Self::found_a_fleet();
        let devices = north.file("devices.csv", "name,role,camp\ndesk,shelter,North\nsouth,shelter,South\n");
        north.says(&["enrol", "--csv", &devices]);
        let scratch = north.scratch.clone();
        let mut south =
            Self { url: String::new(), scratch, name: "south", peers: String::new(), clock_ahead: 0, process: None };
        north.serve(&unused_address());
        south.serve(&unused_address());
        (north, south)
    }

    /// As `two_camps`, with a third camp, East. They are enrolled one at a time.
    pub fn three_camps() -> [Self; 3] {
        let founder = Self::found_a_fleet();
        [("desk", "North"), ("south", "South"), ("east", "East")].map(|(name, camp)| {
            founder.says(&["enrol", name, "--role", "shelter", "--camp", camp]);
            let (scratch, peers) = (founder.scratch.clone(), String::new());
            let mut laptop = Self { url: String::new(), scratch, name, peers, clock_ahead: 0, process: None };
            laptop.serve(&unused_address());
            laptop
        })
    }

    /// A laptop, and a truck with no camp that is in range of it.
    pub fn with_truck() -> (Self, Self) {
        Self::with_neighbour("truck", &["--role", "truck"])
    }

    /// A laptop whose kiosk is open to every network that it is on, at the usual port.
    pub fn on_the_wifi() -> Self {
        let mut laptop = Self::enrol();
        laptop.serve("0.0.0.0:7350");
        laptop
    }

    pub fn meet(&mut self, other: &Self) {
        let links = Folder::open(other.folder()).unwrap().addresses().unwrap().links.unwrap();
        self.peers = format!("peers = ['{links}']");
        self.start_again();
    }

    /// Each of two laptops that have met does something while the other is switched off. Then they meet again.
    pub fn apart([north, south]: [&mut Self; 2], first: impl FnOnce(&Self), second: impl FnOnce(&Self)) {
        south.kill();
        first(north);
        north.kill();
        south.peers.clear();
        south.start_again();
        second(south);
        north.start_again();
        south.exchange_with(north);
    }

    /// Meets the other laptop, and waits until each has all that the other has written.
    pub fn exchange_with(&mut self, other: &Self) {
        let lasts = [other, &*self].map(|from| from.create(Kind::Sighting, json!({ "place": "Nowhere" })));
        self.meet(other);
        for (last, to) in lasts.into_iter().zip([&*self, other]) {
            until("the laptops have met", || {
                let read = to.client().ask(&Request::Read(last)).unwrap().result;
                matches!(read, Ok(Reply::Reading(reading)) if reading.view().is_some())
            });
        }
    }

    /// Stores all that the other laptop has with no desk running, as when a kill comes just after an arrival.
    pub fn take_unseen_by_the_desk(&mut self, other: &Self) {
        let drive = TempDir::new().unwrap();
        let drive = drive.path().to_str().unwrap();
        other.says(&["drive", "fill", drive]);
        self.kill();
        let node = Setup::new(Folder::open(self.folder()).unwrap()).unwrap().start().unwrap();
        self.says(&["drive", "take", drive]);
        drop(node);
        self.start_again();
    }

    fn enrol() -> Self {
        let laptop = Self::found_a_fleet();
        laptop.says(&["enrol", "desk", "--role", "shelter", "--camp", "North"]);
        laptop
    }

    fn found_a_fleet() -> Self {
        let scratch = Arc::new(TempDir::new().unwrap());
        let laptop =
            Self { url: String::new(), scratch, name: "desk", peers: String::new(), clock_ahead: 0, process: None };
        laptop.says(&["fleet", "create", "Elm Valley"]);
        laptop
    }

    pub fn store_settings(&self) -> floodline_store::Settings {
        let key = floodline_node::store_key(&Folder::open(self.folder()).unwrap().enrolment().unwrap());
        floodline_store::Settings { cap: 1 << 30, syncing: floodline_store::Syncing::Simulated, key }
    }

    pub fn folder(&self) -> PathBuf {
        self.scratch.path().join("devices").join(self.name)
    }

    fn serve(&mut self, api: &str) {
        let config = format!("api = '{api}'\nlinks = '127.0.0.1:0'\ndiscovery = false\n{}\n", self.peers);
        std::fs::write(self.folder().join("floodline.toml"), config).unwrap();
        let mut command = self.command(&["serve", "--log", "error"]);
        if self.clock_ahead != 0 {
            command.env("LD_PRELOAD", self.library("wrong_clock"));
        }
        command.envs(std::fs::read_to_string(self.scratch.path().join("time-zone")).map(|zone| ("TZ", zone)));
        self.process = Some(command.spawn().unwrap());
        until("the laptop serves", || {
            let api = Folder::open(self.folder()).unwrap().addresses().and_then(|addresses| addresses.api);
            self.url = api.map(|api| format!("http://{api}")).unwrap_or_default();
            api.is_some() && self.client().ask(&Request::Status).is_ok()
        });
    }

    /// Starts the laptop again, with its clock this many seconds fast.
    pub fn set_clock_ahead(&mut self, seconds: i64) {
        self.clock_ahead = seconds;
        self.start_again();
    }

    /// Starts the laptop again, in this time zone. The fleet's other devices follow at their next start.
    pub fn set_time_zone(&mut self, zone: &str) {
        self.file("time-zone", zone);
        self.start_again();
    }

    pub fn run_with_failing_syncs(&self, arguments: &[&str]) -> Output {
        self.command(arguments).env("LD_PRELOAD", self.library("failing_sync")).output().unwrap()
    }

    /// Builds one of the libraries beside this file, for a program to preload.
    fn library(&self, name: &str) -> PathBuf {
        let library = self.scratch.path().join(format!("{name}-{}.so", self.clock_ahead));
        if library.exists() {
            return library;
        }
        let source = &format!("{}/tests/desk/{name}.rs", env!("CARGO_MANIFEST_DIR"));
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", source, "-o"]).arg(&library);
        assert!(rustc.env("CLOCK_AHEAD", self.clock_ahead.to_string()).status().unwrap().success());
        library
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn signal(&self, signal: &str) {
        let process = self.process.as_ref().unwrap().id().to_string();
        assert!(Command::new("kill").args(["-s", signal, &process]).status().unwrap().success());
    }

    /// Does to the stopped laptop's store what a repair does when damage cannot be mended.
    pub fn salvage(&self) {
        let settings = self.store_settings();
        let me = Folder::open(self.folder()).unwrap().enrolment().unwrap();
        let tables = floodline_replica::tables_to_salvage(me.certificate.claims.role);
        // As if nothing were known of what the damage took.
        floodline_store::repair(&self.folder(), settings, &tables, |disk, _| {
            floodline_replica::salvage(disk, &me, &Default::default())
        })
        .unwrap();
    }

    /// Copies the store of the stopped laptop, or with `back` puts that copy in its place.
    pub fn copy_store(&mut self, back: bool) {
        self.kill();
        let (live, copy) = (self.folder(), self.scratch.path().join("copy"));
        std::fs::create_dir_all(&copy).unwrap();
        let (from, to) = if back { (copy, live) } else { (live, copy) };
        let store = |folder: &PathBuf| {
            let names = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
            names.filter(|name| name.as_encoded_bytes().starts_with(b"store")).collect::<Vec<_>>()
        };
        store(&to).iter().for_each(|name| std::fs::remove_file(to.join(name)).unwrap());
        store(&from).iter().for_each(|name| _ = std::fs::copy(from.join(name), to.join(name)).unwrap());
    }

    /// At the same address, so that an open page finds it again.
    pub fn start_again(&mut self) {
        self.kill();
        let api = self.url.trim_start_matches("http://").to_owned();
        until("the port is free", || TcpStream::connect(&api).is_err());
        self.serve(&api);
    }

    /// For a laptop that asks for a password at each start.
    pub fn start_locked(&mut self) {
        self.kill();
        let api = self.url.trim_start_matches("http://").to_owned();
        until("the port is free", || TcpStream::connect(&api).is_err());
        self.process = Some(self.command(&["serve", "--log", "error"]).stdin(Stdio::null()).spawn().unwrap());
        until("the laptop serves", || TcpStream::connect(&api).is_ok());
    }

    /// With this line in its `floodline.toml`, and no peers.
    pub fn start_again_with(&mut self, setting: &str) {
        self.peers = setting.into();
        self.start_again();
    }

    /// A laptop listens for links on another port after each start.
    pub fn start_again_near(&mut self, laptop: &Self) {
        let links = Folder::open(laptop.folder()).unwrap().addresses().unwrap().links.unwrap();
        self.peers = format!("peers = ['{links}']");
        self.start_again();
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(find_program().unwrap());
        command.args(arguments).current_dir(self.scratch.path());
        command.env("FLOODLINE_DATA", self.folder()).env("XDG_STATE_HOME", self.scratch.path());
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn says(&self, arguments: &[&str]) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Clears all the imported text that waits, as staff do once they have read it.
    pub fn clear_imports(&self) {
        let waiting: Vec<Value> = serde_json::from_reader(self.download("/unread/imports")).unwrap();
        for code in std::collections::BTreeSet::from_iter(waiting.iter().map(|it| it["import"].as_str().unwrap())) {
            self.says(&["clear", code]);
        }
    }

    pub fn client(&self) -> Client {
        Client::new(&self.url, &Folder::open(self.folder()).unwrap().token().unwrap())
    }

    pub fn create(&self, kind: Kind, fields: Value) -> RecordId {
        self.write(kind, None, fields)
    }

    /// A sighting that names its report as the command line does, with no link on the report.
    pub fn create_about(&self, report: RecordId, fields: Value) -> RecordId {
        self.write(Kind::Sighting, Some(report), fields)
    }

    /// Checks in that many guests, all of them 60 years old.
    pub fn fill_with_namesakes(&self, name: &str, count: usize) {
        for _ in 0..count / 50 {
            let guests = (0..50).map(|bed| (format!("guest/{bed}"), json!({ "name": name, "age": 60 })));
            self.create(Kind::Roster, guests.chain([("place".into(), "Arena".into())]).collect());
        }
    }

    /// How many entries a search finds. Unlike the kiosk, it may be asked any number of times.
    pub fn hits(&self, name: &str) -> usize {
        let found = self.run(&["search", name, "--json"]);
        serde_json::from_slice::<Value>(&found.stdout).map_or(0, |found| found["hits"].as_array().map_or(0, Vec::len))
    }

    fn write(&self, kind: Kind, about: Option<RecordId>, fields: Value) -> RecordId {
        let create = Create { kind, about, fields: serde_json::from_value(fields).unwrap(), key: None };
        match self.client().ask(&Request::Create(create)).unwrap().result {
            Ok(Reply::Written(written)) => written.record,
            other => panic!("{other:?}"),
        }
    }

    pub fn edit(&self, record: RecordId, edit: Value) {
        self.client().ask(&Request::Edit(record, serde_json::from_value(edit).unwrap())).unwrap().result.unwrap();
    }

    /// Saves a file for importing, and gives its path.
    pub fn file(&self, name: &str, text: &str) -> String {
        let path = self.scratch.path().join(name);
        std::fs::write(&path, text).unwrap();
        path.to_str().unwrap().into()
    }

    pub fn sign_in(&self, browser: Browser) -> Browser {
        let mut staff = self.command(&["staff", "Noor"]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        writeln!(staff.stdin.take().unwrap(), "{PASSWORD}").unwrap();
        assert!(staff.wait().unwrap().success());
        browser.go(&format!("{}/sign-in", self.url));
        browser.fill(&[("Name", "Noor"), ("Password", PASSWORD)]);
        browser.press("Sign in");
        browser.sees("Find someone");
        browser
    }
}

impl Drop for Laptop {
    fn drop(&mut self) {
        self.kill();
    }
}

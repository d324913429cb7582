//! A coordinator's folder, and devices running from it on loopback.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use floodline_node::{Addresses, Folder};
use serde_json::Value;
use tempfile::TempDir;

pub use crate::namespaces::in_own_network;

pub struct Site {
    folder: TempDir,
    running: BTreeMap<String, Child>,
    /// The devices that run in the network namespace of their own name.
    pub apart: Vec<&'static str>,
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(30));
    }
}

/// Devices that are given the same one hear each other's broadcasts.
pub fn radio() -> u16 {
    crate::ports::unused_address().parse::<std::net::SocketAddr>().unwrap().port()
}

impl Site {
    /// `devices` are rows of name, role, camp and perhaps capacity. None is in range of any other.
    pub fn with(devices: &[&str]) -> Self {
        let site = Self { folder: tempfile::tempdir().unwrap(), running: BTreeMap::new(), apart: Vec::new() };
        fs::write(site.path("devices.csv"), format!("name,role,camp,capacity\n{}", devices.join("\n"))).unwrap();
        site.run("", "fleet create Valley");
        site.run("", "enrol --csv devices.csv");
        devices.iter().for_each(|row| site.configure(row.split(',').next().unwrap(), "discovery = false"));
        site
    }

    pub fn path(&self, inside: &str) -> PathBuf {
        self.folder.path().join(inside)
    }

    /// Keeps the device's capacity, and keeps it on loopback.
    pub fn configure(&self, device: &str, lines: &str) {
        let path = self.path(&format!("devices/{device}/floodline.toml"));
        let old = fs::read_to_string(&path).unwrap_or_default();
        let capacity = old.lines().find(|line| line.starts_with("capacity")).unwrap_or_default();
        let loopback = "api = '127.0.0.1:0'\nlinks = '127.0.0.1:0'\ninterfaces = ['lo', 'lo0']";
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{capacity}\n{loopback}\n{lines}\n")).unwrap();
    }

    pub fn tune(&self, devices: &[&str], radio: u16) {
        devices.iter().for_each(|device| self.configure(device, &format!("discovery_port = {radio}")));
    }

    pub fn command(&self, device: &str, line: &str) -> Command {
        let is_apart = self.apart.contains(&device);
        let mut command = Command::new(if is_apart { "nsenter".into() } else { program() });
        command.args(is_apart.then(|| [format!("--net=/run/netns/{device}"), program()]).into_iter().flatten());
        command.args(shlex::split(line).unwrap()).current_dir(self.folder.path()).env_clear();
        command.env("HOME", self.folder.path()).env("FLOODLINE_DATA", format!("devices/{device}"));
        command
    }

    pub fn attempt(&self, device: &str, line: &str) -> Result<String, String> {
        let output = self.command(device, line).output().unwrap();
        let [printed, complaint] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(!complaint.contains("panicked"), "{complaint}");
        if output.status.success() { Ok(printed) } else { Err(complaint) }
    }

    #[track_caller]
    pub fn run(&self, device: &str, line: &str) -> String {
        self.attempt(device, line).unwrap()
    }

    /// Enrols a shelter as if the other devices' folders had been moved away, so that they do not know of it.
    pub fn enrol_late_shelter(&self, name: &str, camp: &str) {
        self.run("", &format!("enrol {name} --role shelter --camp {camp} --out late"));
        std::fs::rename(self.path("late").join(name), self.path("devices").join(name)).unwrap();
    }

    #[track_caller]
    pub fn json(&self, device: &str, line: &str) -> Value {
        serde_json::from_str(&self.run(device, &format!("{line} --json"))).unwrap()
    }

    /// Returns the record's id.
    #[track_caller]
    pub fn write(&self, device: &str, line: &str) -> String {
        self.json(device, line)["record"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn shows(&self, device: &str, line: &str, words: &[&str]) {
        let printed = self.run(device, line);
        assert!(
            words.iter().all(|word| printed.contains(word)),
            "`{line}` should show {words:?}, and showed:\n{printed}"
        );
    }

    #[track_caller]
    pub fn refuses(&self, device: &str, line: &str, words: &str) {
        let complaint = self.attempt(device, line).unwrap_err();
        assert!(complaint.contains(words), "`{line:.80}` should complain of {words:?}, and said: {complaint}");
    }

    pub fn finds(&self, device: &str, name: &str) -> bool {
        self.attempt(device, &format!("search '{name}' --json"))
            .is_ok_and(|found| found.contains(&format!("\"name\":\"{name}\"")))
    }

    pub fn serve(&mut self, device: &str) {
        self.serve_by(device, self.command(device, "serve"));
    }

    pub fn serve_by(&mut self, device: &str, mut command: Command) {
        let log = File::create(self.path(&format!("{device}.log"))).unwrap();
        self.running.insert(device.into(), command.stderr(log).spawn().unwrap());
        until("it serves", || {
            assert!(self.running.get_mut(device).unwrap().try_wait().unwrap().is_none(), "{}", self.log(device));
            self.log(device).contains("started") && self.attempt(device, "status").is_ok()
        });
    }

    /// Starts a device whose log goes elsewhere.
    pub fn serve_logging_to(&mut self, device: &str, line: &str, log: impl Into<Stdio>) {
        File::create(self.path(&format!("{device}.log"))).unwrap();
        self.running.insert(device.into(), self.command(device, line).stderr(log).spawn().unwrap());
        until("it serves", || self.attempt(device, "status").is_ok());
    }

    /// For signals that it outlives.
    pub fn notify(&self, device: &str, signal: &str) {
        Command::new("sh").args(["-c", &format!("kill -{signal} {}", self.running[device].id())]).status().unwrap();
    }

    pub fn log(&self, device: &str) -> String {
        fs::read_to_string(self.path(&format!("{device}.log"))).unwrap()
    }

    /// Writes over the ciphertext of `text`, wherever the store of a stopped device has it.
    pub fn spoil_text(&self, device: &str, text: &str) {
        let (path, mut clear) = (self.path(&format!("devices/{device}/store.db")), Vec::new());
        self.folder(device).write_store_in_clear(&mut clear).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        for (at, _) in clear.windows(text.len()).enumerate().filter(|(_, window)| *window == text.as_bytes()) {
            bytes[at..][..text.len()].fill(b'#');
        }
        std::fs::write(path, bytes).unwrap();
    }

    pub fn folder(&self, device: &str) -> Folder {
        Folder::open(self.path(&format!("devices/{device}"))).unwrap()
    }

    pub fn addresses(&self, device: &str) -> Addresses {
        self.folder(device).addresses().unwrap()
    }

    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    pub fn process_id(&self, device: &str) -> u32 {
        self.running[device].id()
    }

    pub fn signal(&mut self, device: &str, signal: &str) -> ExitStatus {
        let mut child = self.running.remove(device).unwrap();
        Command::new("sh").args(["-c", &format!("kill -{signal} {}", child.id())]).status().unwrap();
        child.wait().unwrap()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for device in self.running.keys().filter(|_| std::thread::panicking()) {
            eprintln!("--- {device}\n{}", self.log(device));
        }
        for child in self.running.values_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// The program under test. `scripts/check-release` gives another, such as the aarch64 one under qemu.
pub fn program() -> String {
    std::env::var("FLOODLINE_TEST_PROGRAM").unwrap_or_else(|_| env!("CARGO_BIN_EXE_floodline").into())
}

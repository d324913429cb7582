//! One shelter's laptop on its own, set up with the commands that a coordinator would use.

use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use floodline_api::{Create, Kind, RecordId, Reply, Request};
use floodline_client::Client;
use floodline_lab::find_program;
use floodline_node::Folder;
use serde_json::Value;
use tempfile::TempDir;

use crate::browser::Browser;
use crate::until;

pub const PASSWORD: &str = "high ground";

pub struct Laptop {
    pub url: String,
    pub scratch: TempDir,
    process: Option<Child>,
}

impl Laptop {
    pub fn start() -> Self {
        let mut laptop = Self { url: String::new(), scratch: TempDir::new().unwrap(), process: None };
        laptop.says(&["fleet", "create", "Elm Valley"]);
        laptop.says(&["enrol", "desk", "--role", "shelter", "--camp", "North"]);
        laptop.serve("127.0.0.1:0");
        laptop
    }

    pub fn folder(&self) -> PathBuf {
        self.scratch.path().join("devices/desk")
    }

    fn serve(&mut self, api: &str) {
        let config = format!("api = '{api}'\nlinks = '127.0.0.1:0'\ndiscovery = false\n");
        std::fs::write(self.folder().join("floodline.toml"), config).unwrap();
        self.process = Some(self.command(&["serve", "--log", "error"]).spawn().unwrap());
        until("the laptop serves", || {
            let api = Folder::open(self.folder()).unwrap().addresses().and_then(|addresses| addresses.api);
            self.url = api.map(|api| format!("http://{api}")).unwrap_or_default();
            api.is_some() && self.client().ask(&Request::Status).is_ok()
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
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
        until("the port is free", || TcpListener::bind(&api).is_ok());
        self.serve(&api);
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(find_program().unwrap());
        command.args(arguments).current_dir(&self.scratch);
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

    pub fn client(&self) -> Client {
        Client::new(&self.url, &Folder::open(self.folder()).unwrap().token().unwrap())
    }

    pub fn create(&self, kind: Kind, fields: Value) -> RecordId {
        let create = Create { kind, about: None, fields: serde_json::from_value(fields).unwrap(), key: None };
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

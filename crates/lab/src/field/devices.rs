//! Running `floodline` as a person would: at the coordinator's desk, or on one of the devices.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use floodline_api::Status;
use serde::de::DeserializeOwned;

use super::network::entrance;
use crate::LabError;

/// On the mount that goes when the namespaces do.
const DESK: &str = "/run/field";
/// Far longer than anything should take, even on a small and busy machine.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Devices {
    program: PathBuf,
    running: Vec<(String, Child)>,
}

/// Returns what `look` found, and how long that took. An error counts as not yet.
pub fn wait_for<T>(
    what: &str,
    mut look: impl FnMut() -> Result<Option<T>, LabError>,
) -> Result<(T, Duration), LabError> {
    let start = Instant::now();
    loop {
        match look() {
            Ok(Some(found)) => return Ok((found, start.elapsed())),
            last if start.elapsed() > PATIENCE => {
                let cause = last.err().map(|error| format!(" ({error})")).unwrap_or_default();
                return Err(LabError::Setup(format!("waited in vain until {what}{cause}")));
            }
            _ => std::thread::sleep(Duration::from_millis(40)),
        }
    }
}

fn echo(place: &str, arguments: &[&str]) {
    let quoted = arguments.iter().map(|word| if word.contains(' ') { format!("\"{word}\"") } else { word.to_string() });
    println!("  {place}$ floodline {}", quoted.collect::<Vec<_>>().join(" "));
}

impl Devices {
    pub fn new(program: &Path) -> Result<Self, LabError> {
        std::fs::create_dir(DESK).map_err(LabError::in_file(DESK.as_ref()))?;
        Ok(Self { program: program.into(), running: Vec::new() })
    }

    pub fn write(&self, name: &str, text: &str) -> Result<(), LabError> {
        std::fs::write(Path::new(DESK).join(name), text).map_err(LabError::in_file(name.as_ref()))
    }

    fn command(&self, device: Option<&str>, arguments: &[&str]) -> Command {
        let mut command = Command::new("nsenter");
        command.args(device.map(entrance)).arg(&self.program).args(arguments).current_dir(DESK);
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path))).env("HOME", DESK);
        command.envs(device.map(|device| ("FLOODLINE_DATA", format!("devices/{device}"))));
        command
    }

    fn output<T: DeserializeOwned>(&self, device: Option<&str>, arguments: &[&str]) -> Result<T, LabError> {
        let failed =
            |problem: String| LabError::Setup(format!("`floodline {}` failed: {problem}", arguments.join(" ")));
        let output =
            self.command(device, arguments).arg("--json").output().map_err(|error| failed(error.to_string()))?;
        if !output.status.success() {
            return Err(failed(String::from_utf8_lossy(&output.stderr).trim().into()));
        }
        serde_json::from_slice(&output.stdout).map_err(|error| failed(error.to_string()))
    }

    pub fn coordinate(&self, arguments: &[&str]) -> Result<(), LabError> {
        echo("coordinator", arguments);
        self.output::<serde_json::Value>(None, arguments).map(drop)
    }

    pub fn run<T: DeserializeOwned>(&self, device: &str, arguments: &[&str]) -> Result<T, LabError> {
        echo(device, arguments);
        self.quietly(device, arguments)
    }

    pub fn quietly<T: DeserializeOwned>(&self, device: &str, arguments: &[&str]) -> Result<T, LabError> {
        self.output(Some(device), arguments)
    }

    pub fn status(&self, device: &str) -> Result<Status, LabError> {
        self.quietly(device, &["status"])
    }

    pub fn serve(&mut self, device: &str) -> Result<(), LabError> {
        let path = Path::new(DESK).join(device).with_extension("log");
        let log = File::create(&path).map_err(LabError::in_file(&path))?;
        let child =
            self.command(Some(device), &["serve"]).stderr(log).spawn().map_err(LabError::in_file(&self.program))?;
        self.running.push((device.into(), child));
        wait_for(&format!("{device} serves"), || self.status(device).map(Some)).map(drop)
    }

    pub fn log(&self, device: &str) -> String {
        std::fs::read_to_string(Path::new(DESK).join(device).with_extension("log")).unwrap_or_default()
    }

    pub fn logs(&self) -> String {
        self.running.iter().map(|(device, _)| format!("--- {device}\n{}", self.log(device))).collect()
    }

    /// As systemd would. Each must end well, and leave a sound data folder.
    pub fn stop_all(&mut self) -> Result<(), LabError> {
        let ids: Vec<_> = self.running.iter().map(|(_, child)| child.id().to_string()).collect();
        let _ = Command::new("sh").args(["-c", &format!("kill -TERM {}", ids.join(" "))]).status();
        for (device, child) in &mut self.running {
            let (status, _) =
                wait_for(&format!("{device} stops"), || child.try_wait().map_err(LabError::in_file(&self.program)))?;
            if !status.success() {
                return Err(LabError::Setup(format!("{device} did not stop cleanly: {status}")));
            }
        }
        self.running.iter().try_for_each(|(device, _)| self.quietly::<serde_json::Value>(device, &["verify"]).map(drop))
    }
}

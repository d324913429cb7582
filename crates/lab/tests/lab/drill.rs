//! A drill on loopback: plain processes and real clients, with one laptop killed and another device's disk lost.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use floodline_api::{Reply, Request};
use floodline_client::Client;
use floodline_lab::find_program;
use floodline_lab::scenario::Recipe;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn lab(folder: &Path, arguments: &str) -> Command {
    let mut lab = crate::lab_command();
    lab.current_dir(folder).args(arguments.split(' '));
    lab
}

fn succeed(mut command: Command) -> String {
    let output = command.output().unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} failed:\n{out}\n{errors}");
    out.into()
}

fn until_it_has(entries: u64, port: u16) {
    let (began, mut client) = (Instant::now(), Client::new(&format!("http://127.0.0.1:{port}"), ""));
    while !matches!(client.ask(&Request::Status).map(|it| it.result), Ok(Ok(Reply::Status(it))) if it.entries >= entries)
    {
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting for {entries} entries");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_promises_hold_for_real_clients_while_devices_are_killed_and_wiped() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let recipe =
        Recipe { camps: 2, handhelds_a_camp: 3, trucks: 1, drones: 0, existing: 40, writes: 600, ..Recipe::default() };
    let scenario = recipe.scenario("drill");
    scenario.write(&folder.join("scenario")).unwrap();
    let names: Vec<&str> = scenario.devices.iter().map(|spec| &*spec.device).collect();
    let place = |name: &str| names.iter().position(|it| *it == name).unwrap();
    // It holds the last port of its range throughout. Otherwise a drill that starts on this machine at the same moment
    // would choose the same range, and each one's clients would write to the other's devices.
    // The ranges are below those that `ports.rs` gives to other tests.
    let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    let reserve = |first| bind(first + 99).filter(|_| (first..first + 99).all(|port| bind(port).is_some()));
    let (port, _reserved) = (11_000..20_000).step_by(100).find_map(|first| Some((first, reserve(first)?))).unwrap();
    let site = format!("scenario --hosts 127.0.0.1 --port {port}");
    let serve = |name: &str| {
        let mut serve = Command::new(find_program().unwrap());
        Some(Running(serve.current_dir(folder).args(["serve", "--data", name]).stderr(Stdio::null()).spawn().unwrap()))
    };

    succeed(lab(folder, &format!("drill enrol {site} --share 0 --out .")));
    let mut devices: Vec<_> = names.iter().map(|name| serve(name)).collect();
    let mut load =
        Running(lab(folder, &format!("drill load {site} --seconds 20 --quiet 120 --out result")).spawn().unwrap());
    let (laptop, phone) = (recipe.laptop(0).unwrap(), recipe.handheld(1, 1));
    until_it_has(100, port + 2 * place(&laptop) as u16);
    devices[place(&laptop)] = None;
    devices[place(&laptop)] = serve(&laptop);

    until_it_has(300, port + 2 * place(&laptop) as u16);
    devices[place(&phone)] = None;
    let lost_at = jiff::Timestamp::now().as_second() + 1;
    std::fs::rename(folder.join(&phone), folder.join("lost")).unwrap();
    succeed(lab(folder, &format!("drill enrol {site} --share 0 --out new")));
    std::fs::rename(folder.join("new").join(&phone), folder.join(&phone)).unwrap();
    // The loss is dated in whole seconds, so it comes back in a later one.
    while jiff::Timestamp::now().as_second() <= lost_at + 1 {
        std::thread::sleep(Duration::from_millis(20));
    }
    devices[place(&phone)] = serve(&phone);

    assert!(load.0.wait().unwrap().success());
    drop(devices);
    succeed(lab(folder, &format!("drill audit result {} --lost lost@{lost_at}", names.join(" "))));
    let verdict = succeed(lab(folder, "check result"));
    assert!(verdict.contains("1 disks were lost"), "{verdict}");
}

//! One scenario split over several hosts, which here are processes on loopback.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use floodline_lab::outcome::{Sort, Summary};
use floodline_lab::scenario::{Fault, FaultKind, Move, Recipe};
use floodline_lab::{Scenario, Time, find_program};

fn lab(verb: &str, folder: &Path) -> Command {
    let mut lab = crate::lab_command();
    lab.current_dir(folder).arg(verb).stdout(Stdio::piped()).stderr(Stdio::piped());
    if verb == "run" {
        lab.arg("--floodline").arg(find_program().unwrap());
    }
    lab
}

fn succeeded(output: Output) {
    let [out, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{out}\n{errors}");
}

/// One for each seed.
fn start_shares(verb: &str, folder: &Path, seeds: &[&str]) -> Vec<Child> {
    let hosts = Vec::from_iter(seeds.iter().map(|_| crate::ports::unused_address())).join(",");
    let start = |(share, seed): (usize, &&str)| {
        let (share, mut lab) = (share.to_string(), lab(verb, folder));
        lab.args(["scenario", "--hosts", &hosts, "--share", &share, "--out", &share, "--seed", seed]).spawn().unwrap()
    };
    seeds.iter().enumerate().map(start).collect()
}

/// Vehicles and walkers are guests of other hosts, and one walker fails while it is.
fn scenario() -> Scenario {
    let mut scenario = Recipe { existing: 200, writes: 1500, ..Recipe::walkers() }.scenario("split");
    let visits = scenario.moves.iter().filter(|step| step.camp.is_some() && step.device == scenario.moves[0].device);
    let kinds = [FaultKind::Power, FaultKind::Pause].into_iter().cycle();
    let fault = |(Move { t, device, .. }, kind): (&Move, _)| Fault {
        t: *t + Time::seconds(40),
        device: device.clone(),
        kind,
        span: Time::seconds(20),
    };
    scenario.faults = visits.zip(kinds).take(8).map(fault).collect();
    assert!(scenario.faults.len() >= 4);
    scenario
}

#[test]
fn three_hosts_of_real_processes_find_what_one_simulator_does() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    scenario().write(&folder.join("scenario")).unwrap();
    start_shares("run", folder, &["1"; 3]).into_iter().for_each(|share| succeeded(share.wait_with_output().unwrap()));
    assert!(!lab("merge", folder).args(["0", "2", "--out", "split"]).output().unwrap().status.success());
    succeeded(lab("merge", folder).args(["2", "0", "1", "--out", "split"]).output().unwrap());
    succeeded(lab("check", folder).arg("split").output().unwrap());

    succeeded(lab("sim", folder).args(["scenario", "--out", "alone"]).output().unwrap());
    let [split, alone]: [Summary; 2] = ["split", "alone"]
        .map(|result| serde_json::from_slice(&fs::read(folder.join(result).join(Summary::FILE)).unwrap()).unwrap());
    assert_eq!((split.writes, split.leaks, split.open.never), (alone.writes, 0, 0), "{split}\n{alone}");
    let [split, alone] = [&split, &alone].map(|summary| &summary.find[&Sort::Probe].measured);
    assert_eq!((split.count, split.never), (alone.count, 0));
    assert!((0.98..=1.02).contains(&(split.p95.unwrap() / alone.p95.unwrap())), "{split:?} against {alone:?}");
}

#[test]
fn hosts_that_were_given_different_runs_refuse_to_start() {
    let folder = tempfile::tempdir().unwrap();
    scenario().write(&folder.path().join("scenario")).unwrap();
    for share in start_shares("sim", folder.path(), &["1", "2"]) {
        let errors = String::from_utf8(share.wait_with_output().unwrap().stderr).unwrap();
        assert!(errors.contains("another scenario, or other options"), "{errors}");
    }
}

#[test]
fn when_one_host_is_killed_the_other_says_so_and_ends() {
    use std::io::{BufRead, BufReader, Read};

    let folder = tempfile::tempdir().unwrap();
    Recipe { writes: 60_000, ..Recipe::default() }.scenario("long").write(&folder.path().join("scenario")).unwrap();
    let mut shares = start_shares("sim", folder.path(), &["1"; 2]);
    let (mut errors, mut said) = (BufReader::new(shares[0].stderr.take().unwrap()), String::new());
    errors.read_line(&mut said).unwrap();
    assert!(said.contains("ready"), "{said}");
    shares[1].kill().unwrap();
    errors.read_to_string(&mut said).unwrap();
    assert!(shares.iter_mut().all(|share| !share.wait().unwrap().success()));
    assert!(said.contains("share 1, at 127.0.0.1"), "{said}");
}

//! Whole valleys, through the program, as a person would run them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use floodline_fleet::Role;
use floodline_lab::outcome::{Sort, Summary};
use floodline_lab::scenario::{FaultKind, Recipe};
use floodline_lab::{Recall, Scenario, Settings, Time, find_program};
use tempfile::TempDir;

fn brook() -> Recipe {
    Recipe { existing: 400, writes: 3000, ..Recipe::default() }
}

fn lab(verb: &str, scenario: &Scenario, folder: &Path) -> Command {
    scenario.write(&folder.join("scenario")).unwrap();
    let mut lab = crate::lab_command();
    lab.arg(verb).arg(folder.join("scenario")).arg("--out").arg(folder);
    if verb == "run" {
        lab.arg("--floodline").arg(find_program().unwrap()).arg("--scratch").arg(folder.join("scratch"));
    }
    lab
}

fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} failed:\n{out}\n{errors}");
}

fn play(verb: &str, scenario: &Scenario, options: &[&str]) -> (Summary, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    succeed(lab(verb, scenario, folder.path()).args(options));
    (serde_json::from_slice(&fs::read(folder.path().join(Summary::FILE)).unwrap()).unwrap(), folder)
}

fn assert_everything_arrived(summary: &Summary, result: &Path) {
    assert!(summary.mishaps.is_empty() && summary.leaks == 0, "{summary}");
    assert!(summary.find[&Sort::Probe].measured.count > 100, "{summary}");
    let finds = summary.find.values().chain([&summary.find_without_laptop]).map(|timing| &timing.measured);
    assert!(finds.chain([&summary.open, &summary.custodied, &summary.lasting]).all(|it| it.never == 0), "{summary}");
    assert!(summary.disk[&Role::Handheld].peak_bytes <= 64_000_000, "{summary}");
    succeed(crate::lab_command().arg("check").arg(result));
}

#[test]
fn sightings_cross_a_valley_of_real_processes_as_fast_as_in_the_simulator() {
    let scenario = brook().scenario("brook");
    let ((real, result), (simulated, _)) = (play("run", &scenario, &[]), play("sim", &scenario, &[]));
    assert_everything_arrived(&real, result.path());
    let [real, simulated] = [&real, &simulated].map(|summary| &summary.find[&Sort::Probe]);
    for reference in [&real.limit, &simulated.measured] {
        let ratio = real.measured.p95.unwrap() / reference.p95.unwrap();
        assert!((0.95..=1.05).contains(&ratio), "{real:?} against {reference:?}");
    }
    assert_eq!(fs::read_dir(result.path().join("scratch")).unwrap().count(), 0, "data folders were left");
}

#[test]
fn a_seed_replays_a_run_on_any_number_of_threads() {
    let scenario = brook().scenario("brook");
    let files = |options| {
        let (_, folder) = play("sim", &scenario, options);
        ["finds.csv", "opens.csv", "custody.csv", "links.csv", Summary::FILE]
            .map(|file| fs::read(folder.path().join(file)).unwrap())
    };
    let alone = files(&["--threads", "1"]);
    assert!(alone == files(&["--threads", "7"]), "the threads changed the result");
    assert!(alone != files(&["--seed", "2"]), "the seed changed nothing");
}

#[test]
fn a_report_shows_results_side_by_side_and_against_load() {
    let runs = [500, 2000].map(|writes| play("sim", &Recipe { writes, ..brook() }.scenario("brook"), &[]));
    let out = runs[0].1.path();
    let mut report = crate::lab_command();
    report.current_dir(out).args(["report", "--svg", "plots"]).args(runs.iter().map(|(_, folder)| folder.path()));
    succeed(&mut report);
    let page = fs::read_to_string(out.join("report.html")).unwrap();
    for (summary, _) in &runs {
        assert!(page.contains(&format!("{:.1} h", summary.find[&Sort::Probe].measured.p95.unwrap())));
    }
    assert_eq!(page.matches("all held").count(), 2);
    assert!(["src=", "href=", "NaN"].iter().all(|unwanted| !page.contains(unwanted)));
    for plot in ["find", "load", "bytes", "buffer-handheld", "custody-lasting"] {
        assert!(page.contains(fs::read_to_string(out.join(format!("plots/{plot}.svg"))).unwrap().trim()));
    }
}

#[test]
fn walkers_alone_take_a_camps_writes_to_custody() {
    let (summary, result) = play("sim", &Recipe { walkers: 2, ..brook() }.scenario("walkers"), &[]);
    assert_everything_arrived(&summary, result.path());
}

fn until(what: &str, mut met: impl FnMut() -> bool) {
    let began = Instant::now();
    while !met() {
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Processes that are serving a data folder inside this one.
#[cfg(target_os = "linux")]
fn devices_in(folder: &Path) -> usize {
    let commands = fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
    let commands = commands.map(|command| String::from_utf8_lossy(&command).into_owned());
    commands.filter(|command| command.contains("--driven") && command.contains(folder.to_str().unwrap())).count()
}

#[cfg(target_os = "linux")]
fn running(folder: &Path) -> Child {
    let scenario = Recipe { writes: 60_000, ..brook() }.scenario("long");
    let lab = lab("run", &scenario, folder).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    until("devices are running", || devices_in(folder) >= 6);
    lab
}

#[test]
#[cfg(target_os = "linux")]
fn ctrl_c_leaves_no_process_and_no_data() {
    let folder = tempfile::tempdir().unwrap();
    let mut lab = running(folder.path());
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(lab.id() as i32), nix::sys::signal::SIGINT).unwrap();
    assert_eq!(lab.wait().unwrap().code(), Some(1));
    assert_eq!((devices_in(folder.path()), fs::read_dir(folder.path().join("scratch")).unwrap().count()), (0, 0));
}

#[test]
#[cfg(target_os = "linux")]
fn killing_the_lab_outright_leaves_no_process() {
    let folder = tempfile::tempdir().unwrap();
    let mut lab = running(folder.path());
    lab.kill().unwrap();
    lab.wait().unwrap();
    until("every device has ended", || devices_in(folder.path()) == 0);
}

#[test]
fn short_passes_are_metered_and_a_pass_with_nothing_new_is_cheap() {
    let mut scenario = brook().scenario("brook");
    scenario.contacts.iter_mut().step_by(2).for_each(|contact| contact.end = contact.start + Time::millis(300));
    let (summary, result) = play("sim", &scenario, &[]);
    let short = summary.short_passes.as_ref().unwrap();
    assert_eq!(short.count, scenario.contacts.len().div_ceil(2));
    let handshakes = short.other_bytes["handshakes"] as f64 / summary.contact_bytes_by_use["handshakes"] as f64;
    assert!((0.4..0.6).contains(&handshakes) && (0.5..1.0).contains(&short.least_useful_share()), "{summary}");

    let links = fs::read_to_string(result.path().join("links.csv")).unwrap();
    let last: u64 = links.lines().last().unwrap().split_once(',').unwrap().1.parse().unwrap();
    assert!((300..700).contains(&last), "the last pass took {last} bytes");
}

#[test]
fn one_short_pass_is_charged_with_no_more_than_it_moved() {
    let mut scenario = brook().scenario("brook");
    scenario.contacts[0].end = scenario.contacts[0].start + Time::millis(20);
    let (summary, _) = play("sim", &scenario, &[]);
    let short = summary.short_passes.as_ref().unwrap();
    assert!(short.bytes > 0 && short.other_bytes.values().sum::<u64>() <= short.bytes, "{summary}");
}

#[test]
fn a_camp_whose_laptop_is_lost_in_its_busiest_hour_is_still_heard_from() {
    let mut scenario = brook().scenario("brook");
    let (fault, writes) = scenario.strike_busiest_laptop(FaultKind::Lose, Time::ZERO).unwrap();
    assert!(writes > 0 && fault.t < scenario.heading.writes_end);
    let (summary, _) = play("sim", &scenario, &[]);
    // A probe that the lost laptop was to write counts as never found. It has no limit, and every other probe is found.
    let find = &summary.find[&Sort::Probe];
    assert!(find.limit.count > 0 && find.measured.count - find.measured.never == find.limit.count, "{summary}");
}

#[test]
fn a_camp_with_no_laptop_lists_new_names_at_once_and_sends_out_for_old_ones() {
    let mut scenario = Recipe { existing: 6000, ..brook() }.scenario("brook");
    let handhelds = scenario.devices.iter_mut().filter(|spec| spec.role == Role::Handheld);
    // Too small for all the names.
    handhelds.for_each(|spec| spec.capacity_bytes = 4_000_000);
    let recall = Recall::measure(&scenario, scenario.heading.writes_end, 60, Settings::default()).unwrap();
    let today = &recall.by_age[&0];
    assert!(0 < today.possible && today.possible < today.made && today.listed == today.possible, "{recall}");
    assert!(recall.sent_out.count > 0 && recall.sent_out.never == 0, "{recall}");
}

/// The probes that were found, each with a shelter, and when.
fn finds(result: &Path) -> BTreeMap<(String, String), f64> {
    let rows = csv::Reader::from_path(result.join("finds.csv")).unwrap().into_deserialize();
    let find = |(record, shelter, t, _, at_end): (_, _, _, u32, u8)| (at_end == 1).then_some(((record, shelter), t));
    rows.filter_map(|row| find(row.unwrap())).collect()
}

#[test]
fn pooled_indexes_give_the_finds_of_real_ones_on_any_number_of_threads() {
    let scenario = Recipe { writes: 1000, ..brook() }.scenario("brook");
    let (_, full) = play("sim", &scenario, &["--threads", "2"]);
    let [(summary, pooled), (again, _)] =
        ["1", "3"].map(|threads| play("sim", &scenario, &["--index-one-in", "20", "--threads", threads]));
    assert_eq!((summary.pooled_shelters, summary.open.never, summary.lasting.never), (3, 0, 0), "{summary}");
    assert_eq!(summary, again);
    succeed(crate::lab_command().arg("check").arg(pooled.path()));
    let [full, pooled] = [full, pooled].map(|result| finds(result.path()));
    assert!(full.len() > 100 && full.keys().eq(pooled.keys()));
    for ((find, full), pooled) in full.iter().zip(pooled.values()) {
        assert!((full - pooled).abs() < 60.0, "{find:?} took until {pooled} s, and not {full} s");
    }
}

#[test]
fn devices_that_are_charged_for_computing_keep_the_promises_and_a_seed_replays_them() {
    let scenario = Recipe { writes: 1000, ..brook() }.scenario("brook");
    let [(summary, result), (again, _)] =
        ["1", "3"].map(|threads| play("sim", &scenario, &["--charge-cpu", "--threads", threads]));
    assert_everything_arrived(&summary, result.path());
    assert_eq!(summary, again);
    let seconds = &summary.most_computing_s;
    assert!(seconds[&Role::Handheld] > seconds[&Role::Shelter] && seconds[&Role::Shelter] > 0.1, "{summary}");
}

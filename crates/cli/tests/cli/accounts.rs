//! Accounts, sign-ins and the passwords that unlock a folder change together.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use crate::roles::PASSWORD;
use crate::site::{Site, until};
use crate::strangers::{browse, sign_in};
use crate::upgrades::copy_files;

impl Site {
    fn unlocks(&self, name: &str, password: &str) -> bool {
        self.with_password("desk", &format!("verify --in-clear --unlock-as '{name}'"), password).is_ok()
    }

    fn signs_in(&self, name: &str, password: &str) -> bool {
        let form = format!("name={name}&password={}", password.replace(' ', "+"));
        sign_in(self.addresses("desk").api.unwrap(), &form).is_some()
    }

    fn restart_and_unlock(&mut self) {
        self.serve_logging_to("desk", "serve", Stdio::null());
        self.run("desk", "unlock");
    }
}

fn protected() -> Site {
    let site = Site::staffed(&[]);
    site.with_password("desk", "protect admin", PASSWORD).unwrap();
    site
}

/// Starts `second` at each of several moments of `first`. Whichever comes first, `check` must hold.
fn overlap<T: Send>(
    prepare: impl Fn(&str),
    first: impl Fn(&str),
    second: impl Fn(&str) -> T + Sync,
    check: impl Fn(&str, T),
) {
    for pause in (0..60).step_by(10) {
        let name = &format!("staff{pause}");
        prepare(name);
        let outcome = std::thread::scope(|scope| {
            let second = scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(pause));
                second(name)
            });
            first(name);
            second.join().unwrap()
        });
        check(name, outcome);
    }
}

#[test]
fn somebody_who_signs_in_or_changes_their_password_as_they_are_removed_keeps_nothing() {
    for changes_it in [true, false] {
        let site = protected();
        let (admin, api) = (site.sign_in("desk", "admin"), site.addresses("desk").api.unwrap());
        let cookie = std::sync::Mutex::new(String::new());
        overlap(
            |name| {
                site.with_password("desk", &format!("staff {name} --role caseworker"), PASSWORD).unwrap();
                *cookie.lock().unwrap() = sign_in(api, &format!("name={name}&password=high+ground")).unwrap();
            },
            |name| drop(admin.send("/staff/remove", &format!("name={name}"))),
            |name| match changes_it {
                true => browse(
                    api,
                    "POST /password",
                    &cookie.lock().unwrap(),
                    "own_password=high+ground&password=high+ground",
                ),
                false => browse(api, "POST /sign-in", "", &format!("name={name}&password=high+ground")),
            },
            |name, _| assert!(!admin.page("/staff").contains(name) && !site.unlocks(name, PASSWORD), "{name}"),
        );
    }
}

#[test]
fn a_sign_in_that_overlaps_a_new_password_does_not_outlast_it() {
    let site = Site::staffed(&[]);
    let (admin, api) = (site.sign_in("desk", "admin"), site.addresses("desk").api.unwrap());
    overlap(
        |name| site.with_password("desk", &format!("staff {name} --role caseworker"), PASSWORD).unwrap(),
        |name| drop(admin.send("/staff", &format!("name={name}&password=another+password&existing=yes"))),
        // It signs in again and again, for as long as the old password works.
        |name| std::iter::from_fn(|| sign_in(api, &format!("name={name}&password=high+ground"))).take(50).last(),
        |name, cookie| {
            assert!(!browse(api, "GET /missing", &cookie.unwrap_or_default(), "").contains("200 OK"), "{name}")
        },
    );
}

#[test]
fn adding_an_account_and_resetting_one_are_separate_acts() {
    let site = Site::staffed(&[]);
    let admin = site.sign_in("desk", "admin");
    let send =
        |form: &str| admin.ask("POST /staff", &format!("{form}&password=a+newcomers+own&own_password=high+ground"));
    assert!(send("name=caseworker&role_if_new=volunteer").contains("already an account"));
    assert!(site.signs_in("caseworker", PASSWORD) && !site.signs_in("caseworker", "a newcomers own"));
    assert!(send("name=nobody&existing=yes").contains("no account of that name"));
    send("name=caseworker&existing=yes");
    assert!(site.signs_in("caseworker", "a newcomers own") && !site.signs_in("nobody", "a newcomers own"));

    site.with_password("desk", "staff Jose\u{301}", PASSWORD).unwrap();
    assert!(
        send("name=Jos%C3%A9&role_if_new=admin").contains("already an account") && site.signs_in("Jos%C3%A9", PASSWORD)
    );
}

#[test]
fn protect_refuses_a_volunteer_and_says_what_the_next_start_will_ask() {
    let mut site = Site::staffed(&[]);
    let refuses = |site: &Site| site.with_password("desk", "protect volunteer", "another password").unwrap_err();
    assert!(refuses(&site).contains("is a volunteer") && site.signs_in("volunteer", PASSWORD));
    site.signal("desk", "TERM");
    assert!(refuses(&site).contains("is a volunteer"));

    let mut serve = site.command("desk", "serve");
    serve.env("FLOODLINE_KEYSTORE_KEY", "0123456789abcdef".repeat(4));
    site.serve_by("desk", serve);
    fs::write(site.path("password"), PASSWORD).unwrap();
    let said =
        site.command("desk", "protect Noor").stdin(fs::File::open(site.path("password")).unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("starts with no password"), "{said:?}");
    let noor = site.sign_in("desk", "Noor");
    assert!(noor.page("/missing").contains("200 OK") && noor.ask("GET /staff", "").contains("403"));
}

#[test]
fn a_drive_that_corrects_the_accounts_also_corrects_the_passwords_that_unlock() {
    let mut site = protected();
    site.sign_in("desk", "caseworker");
    site.signal("desk", "TERM");
    copy_files(&site.path("devices/desk"), &site.path("older"));
    site.restart_and_unlock();
    site.sign_in("desk", "admin").send("/staff/remove", "name=caseworker");
    site.with_password("desk", "staff admin", "a new password").unwrap();
    site.plug_in("usb");
    site.run("desk", "drive fill usb");
    site.signal("desk", "TERM");
    fs::remove_dir_all(site.path("devices/desk")).unwrap();
    fs::rename(site.path("older"), site.path("devices/desk")).unwrap();
    site.restart_and_unlock();
    assert!(site.unlocks("admin", PASSWORD) && site.unlocks("caseworker", PASSWORD));

    site.run("desk", "drive take usb");
    assert!(!site.unlocks("admin", PASSWORD) && !site.unlocks("caseworker", PASSWORD));
    site.shows("desk", "status", &["A password protects", "No password unlocks it"]);
    assert!(site.signs_in("admin", "a new password") && site.unlocks("admin", "a new password"));
    assert!(site.json("desk", "status")["key_trouble"].is_null());
}

#[test]
fn a_start_withdraws_a_password_that_a_kill_has_left_behind() {
    let mut site = protected();
    site.sign_in("desk", "caseworker");
    let keys = ["device.key", "spare.key"].map(|name| site.path("devices/desk").join(name));
    let before = fs::read(&keys[0]).unwrap();
    site.with_password("desk", "staff caseworker", "a new password").unwrap();
    site.signal("desk", "KILL");
    keys.iter().for_each(|key| fs::write(key, &before).unwrap());
    site.restart_and_unlock();
    until("the old password goes", || !site.unlocks("caseworker", PASSWORD));
    assert!(site.unlocks("admin", PASSWORD));
}

#[test]
fn a_folder_that_has_lost_its_store_is_not_a_new_desk() {
    let mut site = protected();
    site.sign_in("desk", "caseworker");
    site.signal("desk", "TERM");
    floodline_store::erase(site.folder("desk").path()).unwrap();
    site.restart_and_unlock();
    assert!(!site.signs_in("caseworker", PASSWORD) && site.unlocks("caseworker", PASSWORD));
}

#[test]
fn a_carriers_password_is_listed_and_can_be_removed() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.with_password("desk", "protect 'Depot Dan'", PASSWORD).unwrap();
    site.restart_and_unlock();
    site.with_password("desk", "staff admin", PASSWORD).unwrap();
    let admin = site.sign_in("desk", "admin");
    let page = admin.page("/staff");
    let slot = &page.split_once("Depot Dan").unwrap().1.split_once("name=\"slot\" value=\"").unwrap().1[..64];
    admin.send("/staff/remove", &format!("slot={slot}"));
    assert!(!site.unlocks("Depot Dan", PASSWORD) && site.unlocks("admin", PASSWORD));
}

#[test]
fn a_folder_that_has_left_its_keystore_takes_the_passwords_of_its_staff() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let mut serve = site.command("desk", "serve");
    serve.env("FLOODLINE_KEYSTORE_KEY", "0123456789abcdef".repeat(4));
    site.serve_by("desk", serve);
    site.signal("desk", "TERM");
    site.restart_and_unlock();
    site.shows("desk", "status", &["No password unlocks it"]);
    site.with_password("desk", "staff amy", PASSWORD).unwrap();
    assert!(site.unlocks("amy", PASSWORD) && site.json("desk", "status")["protection"] == "password");
}

#[test]
fn a_backup_of_a_running_laptop_asks_for_a_password_and_does_not_call_it_locked() {
    let site = protected();
    site.plug_in("usb");
    let said = site.attempt("desk", "drive fill usb --fleet none").unwrap_err();
    assert!(said.contains("--unlock-as") && !said.contains("locked"), "{said}");
    #[cfg(target_os = "linux")]
    linux::at_a_terminal(&site, "drive fill usb --fleet none", &[("Your name", "admin"), ("password:", PASSWORD)]);
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io::{Read, Write};
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    /// The site's command for the desk, run by another program.
    fn under(site: &Site, wrapper: &str, line: &str) -> Command {
        let (inner, mut words) = (site.command("desk", line), wrapper.split(' '));
        let mut command = Command::new(words.next().unwrap());
        command.args(words).arg(inner.get_program()).args(inner.get_args()).current_dir(site.path(""));
        command.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    }

    /// Types each answer once its prompt has been shown. The command must succeed.
    pub fn at_a_terminal(site: &Site, line: &str, dialogue: &[(&str, &str)]) {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let [input, output, errors] = [(); 3].map(|()| terminal.slave.try_clone().unwrap());
        let mut child =
            under(site, "setsid --ctty --wait", line).stdin(input).stdout(output).stderr(errors).spawn().unwrap();
        drop(terminal.slave);
        let mut screen = fs::File::from(terminal.master);
        for (prompt, answer) in dialogue {
            let mut shown = Vec::new();
            while !String::from_utf8_lossy(&shown).contains(prompt) {
                let mut byte = [0];
                assert!(screen.read_exact(&mut byte).is_ok(), "no {prompt:?} in: {}", String::from_utf8_lossy(&shown));
                shown.extend(byte);
            }
            writeln!(screen, "{answer}").unwrap();
        }
        assert!(child.wait().unwrap().success());
    }

    #[test]
    fn a_fleet_that_is_created_at_a_terminal_has_a_passphrase() {
        let site = Site::with(&["desk,shelter,North"]);
        at_a_terminal(&site, "fleet create Other --fleet new.key", &[("A passphrase", PASSWORD), ("again", PASSWORD)]);
        site.refuses("", "fleet list --fleet new.key", "has a passphrase");
        at_a_terminal(&site, "fleet create Other --fleet open.key --no-passphrase", &[]);
        site.run("", "fleet list --fleet open.key");
    }

    /// Starts the desk as a user other than root. A script stands in for `systemd-creds`, and runs `before` first.
    fn serve_with_a_tpm(site: &mut Site, before: &str) {
        let script = site.path("systemd-creds");
        fs::write(&script, format!("#!/bin/sh\n{before}\nexec cat\n")).unwrap();
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
        let mut serve = under(site, "unshare --user --map-user=999", "serve");
        serve.env("SYSTEMD_TPM2_DEVICE", "stand-in").env("PATH", format!("{}:/usr/bin:/bin", site.path("").display()));
        site.serve_by("desk", serve);
    }

    #[test]
    fn the_services_user_has_a_keystore_under_old_and_new_systemd_and_a_failure_is_shown() {
        let (new, old) = (r#"case "$*" in *--user*) ;; *) exit 1;; esac"#, r#"case "$*" in *--user*) exit 1;; esac"#);
        let without_the_tpm = "echo VbntHThZTUOoMZ0uuzMqxg; exit";
        for (script, protection, trouble) in [
            (new, "keystore", ""),
            (old, "keystore", ""),
            ("echo no such chip >&2; exit 1", "unprotected", "no such chip"),
            (without_the_tpm, "unprotected", "did not use the TPM"),
        ] {
            let mut site = Site::with(&["desk,shelter,North"]);
            for _ in 0..2 {
                serve_with_a_tpm(&mut site, script);
                assert_eq!(site.json("desk", "status")["protection"], protection, "{script}");
                site.shows("desk", "status", &[trouble]);
                site.signal("desk", "TERM");
            }
        }
    }
}

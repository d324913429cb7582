//! Staff's own browsers, which reach a shelter's desk by HTTPS once they have been paired with it.
//!
//! Pairing takes both a code from the laptop's screen and a password. It leaves a secret in the browser, without which
//! the HTTPS port shows nothing, and takes no password to guess at.

mod certificate;
pub mod listener;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_node::{Act, Actor};
use floodline_platform::boot_clock;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::ids::{fingerprint, random_text};
use crate::problem::Outcome;
use crate::staff;

/// Followed by a browser's id, which is the hash of its secret. The node treats these rows as it does sign-ins: one can be
/// deleted on a full drive, and all are ended by a start that may have lost such a deletion.
const BROWSER: &str = "sign-in/browser/";
/// Long enough for a queue of staff, who all scan the same code.
pub const CODE_LASTS: Duration = Duration::from_secs(600);

/// How a request has reached the desk.
#[derive(Clone, PartialEq, Eq)]
pub enum Channel {
    /// By plain HTTP, from the laptop's own browser or from the public.
    Plain,
    Unpaired,
    /// With the browser's id.
    Paired(String),
}

impl Channel {
    /// For a request by HTTPS, whose browser has sent this secret.
    pub async fn of(device: &Device, secret: Option<String>) -> Outcome<Self> {
        let Some(id) = secret.map(|secret| fingerprint([&*secret])) else { return Ok(Self::Unpaired) };
        device
            .rows(|rows| {
                Ok(rows.get::<Browser>(&format!("{BROWSER}{id}")).map_or(Self::Unpaired, |_| Self::Paired(id)))
            })
            .await
    }

    pub fn browser(&self) -> Option<String> {
        if let Self::Paired(id) = self { Some(id.clone()) } else { None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Browser {
    /// Who paired it, from which address and when.
    pub paired: Actor,
    /// Such as "iPhone". It is empty if the browser's own description gives none.
    pub kind: String,
}

impl Browser {
    pub fn new(paired: Actor, user_agent: &str) -> Self {
        let kinds = ["iPhone", "iPad", "Android", "Windows", "Macintosh", "Linux"];
        Self { paired, kind: kinds.into_iter().find(|kind| user_agent.contains(kind)).unwrap_or_default().into() }
    }
}

/// The code on the laptop's screen, while there is one. A restart ends it. Its time is by `boot_clock`, which goes on
/// while the laptop sleeps.
#[derive(Default)]
pub struct PairingCode(Mutex<Option<(String, Duration)>>);

impl PairingCode {
    fn lock(&self) -> MutexGuard<'_, Option<(String, Duration)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A code has 64 bits, so that it can be typed where there is no camera.
    pub fn begin(&self) {
        *self.lock() = Some((random_text()[..16].into(), boot_clock()));
    }

    pub fn end(&self) {
        *self.lock() = None;
    }

    pub fn current(&self) -> Option<String> {
        self.lock().clone().filter(|(_, since)| boot_clock().saturating_sub(*since) < CODE_LASTS).map(|(code, _)| code)
    }

    /// The time taken says nothing of how near the candidate was.
    pub fn is(&self, candidate: &str) -> bool {
        self.current().is_some_and(|code| blake3::hash(code.as_bytes()) == blake3::hash(candidate.as_bytes()))
    }
}

/// Each with its id, the latest first.
pub async fn all(device: &Device) -> Outcome<Vec<(String, Browser)>> {
    let mut all = device.rows(|rows| Ok(rows.all::<Browser>(BROWSER))).await?;
    all.sort_by_key(|(_, browser)| std::cmp::Reverse(browser.paired.at));
    Ok(all)
}

/// Gives the secret for the browser to keep, and the channel that it then has.
pub async fn pair(device: &Device, browser: Browser) -> Outcome<(String, Channel)> {
    let secret = random_text();
    let id = fingerprint([&*secret]);
    let work = device.rows(move |rows| {
        rows.put(&format!("{BROWSER}{id}"), &browser)?;
        staff::log(rows, browser.paired.did(Act::PairedBrowser, &browser.kind));
        Ok((secret, Channel::Paired(id)))
    });
    work.await
}

/// Signs out whoever uses the browser. Nobody can sign in on it until it has been paired again.
pub async fn unpair(device: &Device, id: String, by: Actor) -> Outcome<()> {
    let work = staff::change_sign_ins(device, move |rows| {
        let key = format!("{BROWSER}{id}");
        if let Some(browser) = rows.get::<Browser>(&key) {
            rows.delete(&key);
            staff::sign_out_of_browser(rows, &id);
            staff::log(rows, by.did(Act::UnpairedBrowser, &browser.paired.name));
        }
        Ok(())
    });
    work.await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// The test runs itself again in a time namespace, where the computer seems to have slept for 30 years.
    #[test]
    fn a_pairing_code_is_timed_by_a_clock_that_counts_sleep() {
        const SLEPT_S: u64 = 1_000_000_000;
        if std::env::var_os("FLOODLINE_HAS_SLEPT").is_none() {
            let mut again = Command::new("unshare");
            again.args(["-r", "-T", "--boottime", &SLEPT_S.to_string(), "--fork"]).env("FLOODLINE_HAS_SLEPT", "1");
            let output = again.arg(std::env::current_exe().unwrap()).arg("a_pairing_code_is_timed").output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let code = PairingCode::default();
        code.begin();
        assert!(code.current().is_some() && code.lock().as_ref().unwrap().1.as_secs() >= SLEPT_S);
        code.lock().as_mut().unwrap().1 -= CODE_LASTS;
        assert_eq!(code.current(), None);
    }
}

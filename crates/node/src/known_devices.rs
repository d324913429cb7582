//! The list of devices that `floodline devices` and the desk show.

use std::collections::BTreeSet;
use std::time::Duration;

use floodline_fleet::Role;
use floodline_replica::{Enrolled, Release};
use serde::{Deserialize, Serialize};

use crate::joining::enrolled_here;
use crate::{DeskRows, Handle, Unavailable};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownDevice {
    #[serde(flatten)]
    pub enrolled: Enrolled,
    /// The release that it ran when this device last met it. Missing if they have never met.
    pub version: Option<String>,
    /// Seconds since it was in range or, at a shelter, since its latest write that has arrived.
    pub last_heard_s: Option<u64>,
    pub in_range: bool,
    /// When it last linked to this device, it said that a thief could read its data folder.
    #[serde(default, rename = "unprotected")]
    pub is_unprotected: bool,
}

impl KnownDevice {
    pub const STATES: [&str; 3] = ["active", "lost", "revoked"];

    /// One of `STATES`.
    pub fn state(&self) -> &'static str {
        match self.enrolled {
            Enrolled { revoked: true, .. } => "revoked",
            Enrolled { lost: true, .. } => "lost",
            _ => "active",
        }
    }
}

/// A device must meet every condition that is given. Case is ignored.
#[derive(Clone, Debug, Default)]
pub struct DeviceFilter {
    /// Part of its name, or its whole number.
    pub name: Option<String>,
    pub camp: Option<String>,
    pub role: Option<Role>,
    /// The leading parts of its version, such as `0.2` or `older`, or else `unknown`.
    pub version: Option<String>,
    /// It has not been heard of for this long, or ever.
    pub silent_for: Option<Duration>,
    pub state: Option<String>,
}

impl DeviceFilter {
    pub fn admits(&self, known: &KnownDevice) -> bool {
        let Enrolled { device, name, role, camp, .. } = &known.enrolled;
        let is_named =
            |text: &String| name.to_lowercase().contains(&text.to_lowercase()) || device.to_string() == *text;
        let is_in = |sought: &String| camp.as_ref().is_some_and(|camp| camp.to_lowercase() == sought.to_lowercase());
        let runs = |sought: &String| {
            let rest = known.version.as_deref().unwrap_or("unknown").strip_prefix(&sought.to_lowercase());
            rest.is_some_and(|rest| !rest.starts_with(char::is_alphanumeric))
        };
        self.name.as_ref().is_none_or(is_named)
            && self.camp.as_ref().is_none_or(is_in)
            && self.role.is_none_or(|sought| sought == *role)
            && self.version.as_ref().is_none_or(runs)
            && self.silent_for.is_none_or(|span| known.last_heard_s.is_none_or(|silence| silence >= span.as_secs()))
            && self.state.as_ref().is_none_or(|sought| sought == known.state())
    }
}

impl Handle {
    /// Every device that this one knows of, by number. A volunteer who joined here is listed even if it has never linked.
    pub async fn devices(&self) -> Result<Vec<KnownDevice>, Unavailable> {
        let read = self.with_replica(|replica| {
            let volunteers = enrolled_here(&DeskRows(replica.disk()));
            (replica.devices(), Vec::from_iter(volunteers.iter().map(|volunteer| replica.standing_of(volunteer))))
        });
        let (mut all, volunteers) = read.await?;
        let linked: BTreeSet<_> = all.iter().map(|enrolled| enrolled.device).collect();
        all.extend(volunteers.into_iter().filter(|volunteer| !linked.contains(&volunteer.device)));
        all.sort_by_key(|enrolled| enrolled.device);

        let now = crate::wall_clock();
        let describe = |enrolled: Enrolled| {
            let (note, is_me) = (self.last_heard.of(enrolled.device), enrolled.device == self.claims().device);
            let in_range = is_me || note.is_some_and(|note| note.is_in_range());
            let release = if is_me { Some(Release::own()) } else { note.and_then(|note| note.release) };
            let silence = note.map(|note| now.0.saturating_sub(note.at.0).max(0) as u64);
            let (version, last_heard_s) = (release.map(|it| it.to_string()), if in_range { Some(0) } else { silence });
            let is_unprotected = match is_me {
                true => self.keyring.protection() == Some(floodline_api::Protection::Unprotected),
                false => note.is_some_and(|note| note.is_unprotected),
            };
            KnownDevice { enrolled, version, last_heard_s, in_range, is_unprotected }
        };
        Ok(all.into_iter().map(describe).collect())
    }
}

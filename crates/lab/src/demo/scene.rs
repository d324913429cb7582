//! What the page is shown, and what it may ask for.

use std::fmt;
use std::path::PathBuf;

use floodline_api::{RecordId, Stage};
use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use super::ferrying::Ferrying;
use crate::Time;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Scene {
    pub now: Time,
    pub speed: f64,
    /// From upstream down.
    pub camps: Vec<String>,
    /// Each camp's district, if the valley has several.
    pub districts: Vec<String>,
    /// The camps that have a link to the headquarters, if there is one.
    pub linked: Vec<String>,
    pub devices: Vec<Member>,
    pub vehicles: Vec<Vehicle>,
    pub followed: Option<Followed>,
    /// The latest, newest first.
    pub sightings: Vec<Sighting>,
    pub story: Vec<Line>,
    pub ferrying: Ferrying,
}

#[derive(Clone, Debug, Serialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    pub camp: Option<String>,
    /// Of its API.
    pub url: String,
    pub desk: String,
    #[serde(skip)]
    pub token: String,
    #[serde(skip)]
    pub folder: PathBuf,
    pub is_headquarters: bool,
    pub destroyed: bool,
    /// Of the followed sighting, as read from its disk.
    pub holds: Hold,
}

impl Member {
    pub fn is_a_camps_shelter(&self) -> bool {
        self.role == Role::Shelter && !self.is_headquarters
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    #[default]
    Nothing,
    Summary,
    Whole,
}

#[derive(Clone, Debug, Serialize)]
pub struct Vehicle {
    pub name: String,
    /// Indexes into `Scene::camps`.
    pub from: usize,
    pub to: usize,
    /// From 0 to 1.
    pub progress: f64,
    pub stopped: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Sighting {
    pub record: RecordId,
    pub name: String,
    pub writer: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Followed {
    #[serde(flatten)]
    pub sighting: Sighting,
    /// The last that its writer said.
    pub stage: Stage,
    /// Some disk has it as a core.
    pub is_abroad: bool,
    /// The shelters at which a search has listed it.
    pub found_at: Vec<String>,
    /// The farthest shelter has shown all of it.
    pub opened: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Line {
    pub at: Time,
    pub text: String,
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let minutes = self.at.as_seconds() as i64 / 60;
        write!(f, "{:>3} h {:02}  {}", minutes / 60, minutes % 60, self.text)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Control {
    Speed {
        speed: f64,
    },
    Stop {
        vehicle: String,
        stopped: bool,
    },
    Destroy {
        device: String,
    },
    /// Logs a sighting, and follows it.
    Log {
        device: String,
        name: String,
    },
    Follow {
        record: RecordId,
    },
    /// Plans a route for the spare drone from what one shelter has heard, and sends the drone off.
    Launch,
}

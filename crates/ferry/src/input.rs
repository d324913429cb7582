//! What the planner is given: the camps and their traffic, and the vehicles that can be spared.

use floodline_api::Coordinates;

/// The search takes time in proportion to the square of this, and the table of distances to its cube.
pub const MAX_CAMPS: usize = 400;

/// The camps, and how news moves between them today. Camps are referred to by their index in `camps`.
#[derive(Clone, Debug, Default)]
pub struct Network {
    pub camps: Vec<Camp>,
    /// Each vehicle's recent passes, oldest first.
    pub trails: Vec<Vec<Pass>>,
    /// Pairs of camps with a standing link.
    pub uplinks: Vec<(usize, usize)>,
    /// Groups of camps of whose local traffic only the amount is known.
    pub regions: Vec<Region>,
}

#[derive(Clone, Debug)]
pub struct Camp {
    pub name: String,
    /// A camp with no position counts in the forecast, but no route goes there.
    pub position: Option<Coordinates>,
    /// How much is written there, in any unit that is the same for all camps.
    pub writes: f64,
    /// The laptops at which families can search.
    pub shelters: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Pass {
    pub camp: usize,
    pub hours_ago: f64,
}

#[derive(Clone, Debug)]
pub struct Region {
    pub camps: Vec<usize>,
    pub passes_per_day: f64,
}

/// What can be spared for ferrying.
#[derive(Clone, Debug, PartialEq)]
pub struct Spare {
    pub vehicles: u32,
    /// For all the vehicles together.
    pub km_per_day: f64,
    pub speed_kmh: f64,
    /// How far a vehicle goes on one battery or tank. It can get another at any camp on its route.
    pub range_km: f64,
    pub refuel_minutes: f64,
    /// How long a vehicle stays at each camp to exchange news.
    pub stop_minutes: f64,
    /// The names of camps that these vehicles cannot reach.
    pub unreachable: Vec<String>,
}

impl Default for Spare {
    /// One small drone.
    fn default() -> Self {
        Self {
            vehicles: 1,
            km_per_day: 200.0,
            speed_kmh: 60.0,
            range_km: 40.0,
            refuel_minutes: 20.0,
            stop_minutes: 1.0,
            unreachable: Vec::new(),
        }
    }
}

impl Spare {
    /// Whether the figures make sense, and the unreachable camps exist.
    pub fn check(&self, network: &Network) -> Result<(), PlanError> {
        let limits = [
            ("the number of vehicles", f64::from(self.vehicles), 1.0, 50.0),
            ("the kilometres a day", self.km_per_day, 1.0, 100_000.0),
            ("the speed in km/h", self.speed_kmh, 1.0, 1000.0),
            ("the range in kilometres", self.range_km, 0.1, 10_000.0),
            ("the minutes to refuel", self.refuel_minutes, 0.0, 1440.0),
            ("the minutes at each stop", self.stop_minutes, 0.5, 1440.0),
        ];
        for (what, value, least, most) in limits {
            if !(least..=most).contains(&value) {
                return Err(PlanError::OutOfRange { what, least, most });
            }
        }
        if network.camps.len() > MAX_CAMPS {
            return Err(PlanError::TooManyCamps);
        }
        match self.unreachable.iter().find(|name| network.camps.iter().all(|camp| camp.name != **name)) {
            Some(name) => Err(PlanError::UnknownCamp(name.clone())),
            None => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum PlanError {
    #[error("{what} must be from {least} to {most}")]
    OutOfRange { what: &'static str, least: f64, most: f64 },
    #[error("there is no camp called {0:?}")]
    UnknownCamp(String),
    #[error("a plan can cover at most {MAX_CAMPS} camps")]
    TooManyCamps,
    #[error("fewer than two of the camps that can be reached have a position: set their positions first")]
    TooFewPositions,
    #[error("no two camps are within the vehicles' range of each other")]
    RangeTooShort,
    #[error("no camp has a shelter, so there is nowhere to bring news to")]
    NoShelter,
}

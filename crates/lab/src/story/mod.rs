//! Small scenarios written as transcripts, one step a line. `docs/stories.md` describes the language.
//!
//! Hostile worlds are drawn as stories too, so that a failing one can be cut down and kept as a test.

mod erasing;
mod expect;
mod parse;
mod words;

use floodline_api::DeviceId;
use floodline_check::{History, Verdict, judge};

use self::expect::Expectation;
use crate::engine::Drive;
use crate::{Host, LabError, Scenario, Settings, Time, Valley, Witness};

pub struct Story {
    pub(crate) scenario: Scenario,
    settings: Settings,
    interludes: Vec<Interlude>,
}

/// A step for which the whole valley stops.
enum Interlude {
    Expect(Expectation),
    PlugIn(Time, DeviceId),
    Erasing(erasing::Erasing),
}

/// How a story turned out.
pub struct Ending {
    pub verdict: Verdict,
    /// Each `expect` line that was not so, with what was found instead.
    pub surprises: Vec<String>,
}

impl Ending {
    pub fn is_happy(&self) -> bool {
        self.verdict.passed() && self.surprises.is_empty()
    }
}

impl std::fmt::Display for Ending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", self.verdict)?;
        self.surprises.iter().try_for_each(|surprise| writeln!(f, "\n{surprise}"))
    }
}

impl Story {
    /// Plays it unjudged, and leaves the valley running for whatever a story cannot say.
    pub fn begin(&self, host: &dyn Host) -> Result<Valley, LabError> {
        Valley::new(&self.scenario, host, self.settings.clone())
    }

    /// Plays it, and judges its history against the promises.
    pub fn play(&self, host: &dyn Host) -> Result<Ending, LabError> {
        let (history, surprises) = self.record(1, host)?;
        Ok(Ending { verdict: judge(&history), surprises })
    }

    /// Plays it, following one record in so many. Returns the history, and the expectations that were not met.
    pub fn record(&self, one_record_in: u32, host: &dyn Host) -> Result<(History, Vec<String>), LabError> {
        let witness = Witness::following_at_most(one_record_in, &self.scenario, host);
        let settings = Settings { observer: Some(witness.clone()), ..self.settings.clone() };
        let mut surprises = Vec::new();
        let played = Valley::new(&self.scenario, host, settings).and_then(|mut valley| {
            let (mut drive, mut last_filler) = (Drive::default(), None);
            for interlude in &self.interludes {
                match interlude {
                    Interlude::Expect(expectation) => surprises.extend(expectation.surprise(&mut valley)?),
                    Interlude::Erasing(erasing) => erasing.play(&mut valley)?,
                    Interlude::PlugIn(at, device) => {
                        valley.run_until(*at)?;
                        valley.plug_in(*device, &mut drive)?;
                        if let Some(from) = last_filler.replace(*device) {
                            witness.carried(*at, from, *device);
                        }
                    }
                }
            }
            witness.finish(valley)
        });
        match played {
            Ok(_) => {}
            Err(LabError::Breakdown { device, at, problem }) => witness.broke_down(&device, at, &problem),
            Err(error) => return Err(error),
        }
        Ok((witness.history(), surprises))
    }
}

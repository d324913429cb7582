//! The `expect` lines of a story: what a client should get at that point.

use floodline_api::{DeviceId, Reading, Refusal, Reply, Request, Search, Stage};

use super::words;
use crate::{LabError, Time, Valley};

pub struct Expectation {
    at: Time,
    /// It must be so at one of these.
    devices: Vec<DeviceId>,
    claim: Claim,
    line: String,
}

enum Claim {
    Finds(String),
    /// No hit has that name, not even a lead.
    Misses(String),
    /// A record, a field, and its one value as JSON or plain text.
    Shows(String, String, String),
    Whole(String),
    Partial(String),
    Unavailable(String),
    /// Unavailable, but with what the device has written to it.
    OwnEdits(String),
    CatchingUp(String),
    /// The stage of a record's create.
    Stage(String, Stage),
    /// Whether its searches say that something is held back.
    HoldsBack(bool),
    RefusedWrites,
    RefusedCarries,
    /// None of its writes is only saved.
    Drained,
}

impl Expectation {
    pub fn new(at: Time, devices: Vec<DeviceId>, claim: &[&str], line: &str) -> Result<Self, String> {
        let claim = match *claim {
            ["finds", ref name @ ..] => Claim::Finds(name.join(" ")),
            ["misses", ref name @ ..] => Claim::Misses(name.join(" ")),
            ["shows", record, field, value] => Claim::Shows(record.into(), field.into(), value.replace('_', " ")),
            ["whole", record] => Claim::Whole(record.into()),
            ["partial", record] => Claim::Partial(record.into()),
            ["unavailable", record] => Claim::Unavailable(record.into()),
            ["own-edits", record] => Claim::OwnEdits(record.into()),
            ["catching-up", record] => Claim::CatchingUp(record.into()),
            ["holds-back"] => Claim::HoldsBack(true),
            ["holds-nothing-back"] => Claim::HoldsBack(false),
            ["refused-writes"] => Claim::RefusedWrites,
            ["refused-carries"] => Claim::RefusedCarries,
            ["drained"] => Claim::Drained,
            [stage, record] => Claim::Stage(record.into(), words::variant(stage).ok_or("that is no stage or reading")?),
            _ => return Err("nothing like that can be expected".into()),
        };
        Ok(Self { at, devices, claim, line: line.into() })
    }

    /// Plays up to it, and asks. Says what came instead, if it is not so.
    pub fn surprise(&self, valley: &mut Valley) -> Result<Option<String>, LabError> {
        valley.run_until(self.at)?;
        let surprises = self.devices.iter().map(|device| self.surprise_at(*device, valley));
        let surprises: Option<Vec<_>> = surprises.collect::<Result<Vec<_>, _>>()?.into_iter().collect();
        Ok(surprises.and_then(|mut surprises| surprises.pop()))
    }

    fn surprise_at(&self, device: DeviceId, valley: &mut Valley) -> Result<Option<String>, LabError> {
        let id = |label: &str| valley.record(label).unwrap_or_default();
        let request = match &self.claim {
            Claim::Finds(name) | Claim::Misses(name) => {
                Request::Search(Search { name: name.clone(), limit: 20, ..Search::default() })
            }
            Claim::Whole(label)
            | Claim::Shows(label, ..)
            | Claim::Partial(label)
            | Claim::Unavailable(label)
            | Claim::OwnEdits(label)
            | Claim::CatchingUp(label) => Request::Read(id(label)),
            Claim::HoldsBack(_) => Request::Search(Search { name: "Nobody".into(), limit: 1, ..Search::default() }),
            Claim::Stage(label, _) => Request::Stage(id(label)),
            Claim::RefusedWrites | Claim::RefusedCarries | Claim::Drained => Request::Status,
        };
        let answer = valley.ask(device, request)?.map(|response| response.result);
        let is_so = match (&self.claim, &answer) {
            (Claim::Finds(name), Some(Ok(Reply::Found(found)))) => {
                found.hits.iter().any(|hit| hit.name == *name && hit.summary.is_some())
            }
            (Claim::Misses(name), Some(Ok(Reply::Found(found)))) => found.hits.iter().all(|hit| hit.name != *name),
            (Claim::Shows(_, field, text), Some(Ok(Reply::Reading(reading)))) => {
                let expected = serde_json::from_str(text).unwrap_or_else(|_| serde_json::Value::from(&**text));
                let values = reading.view().and_then(|view| view.fields.get(field));
                values.is_some_and(|values| matches!(&values[..], [only] if only.value == expected))
            }
            (Claim::Whole(_), Some(Ok(Reply::Reading(Reading::Whole(_)))))
            | (Claim::Partial(_), Some(Ok(Reply::Reading(Reading::Partial(_)))))
            | (Claim::Unavailable(_), Some(Ok(Reply::Reading(Reading::UnavailableHere { own_edits: None, .. }))))
            | (Claim::OwnEdits(_), Some(Ok(Reply::Reading(Reading::UnavailableHere { own_edits: Some(_), .. }))))
            | (Claim::CatchingUp(_), Some(Err(Refusal::CatchingUp))) => true,
            (Claim::Stage(_, expected), Some(Ok(Reply::Stage(stage)))) => stage == expected,
            (Claim::HoldsBack(expected), Some(Ok(Reply::Found(found)))) => {
                found.coverage.held_back.is_some() == *expected
            }
            (Claim::RefusedWrites, Some(Ok(Reply::Status(status)))) => status.refused_writes > 0,
            (Claim::RefusedCarries, Some(Ok(Reply::Status(status)))) => status.refused_carries > 0,
            (Claim::Drained, Some(Ok(Reply::Status(status)))) => status.uncustodied == 0,
            _ => false,
        };
        let answer: String = format!("{answer:?}").chars().take(400).collect();
        Ok((!is_so).then(|| format!("At {}, \"{}\" got {answer}", self.at, self.line)))
    }
}

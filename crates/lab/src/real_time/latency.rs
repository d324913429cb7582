//! How long a device keeps people waiting.

use std::fmt;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use floodline_api::Request;
use serde::Serialize;

use super::backlog::Requests;
use super::plain::Plain;
use crate::LabError;

/// Of each sort: far more than a desk's people could ask.
const EVERY: Duration = Duration::from_millis(100);

#[derive(Debug, Default, Serialize)]
pub struct Latency {
    pub count: usize,
    pub refused: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Latencies {
    pub search: Latency,
    pub read: Latency,
    pub write: Latency,
}

/// Searches, reads and writes side by side. `round` keeps one measurement from repeating another's requests.
pub fn measure(device: &Plain, requests: &Requests, round: usize, span: Duration) -> Result<Latencies, LabError> {
    let network = device.network;
    let [search, read, write] = scope(|scope| {
        let lists = [(&requests.searches, 0), (&requests.reads, 1), (&requests.writes, 2)];
        let clients = lists.map(|(list, sort)| {
            let mut client = device.new_client();
            let ask_all = move || {
                let began = Instant::now() + EVERY * sort / 3;
                let count = (span.as_millis() / EVERY.as_millis()) as usize;
                let (mut waits, mut refused) = (Vec::new(), 0);
                for (request, number) in list.iter().cycle().skip(round * list.len() / 4).take(count).zip(0..) {
                    let due = began + EVERY * number;
                    // One that is held up by the one before has been waiting since it was due.
                    let asked = due.checked_duration_since(Instant::now()).map_or(due, |early| {
                        sleep(early);
                        Instant::now()
                    });
                    let response = client.ask_once(&without_key(request)).map_err(LabError::setup)?;
                    waits.push(asked.elapsed());
                    refused += usize::from(response.result.is_err());
                }
                Ok::<_, LabError>(Latency::of(waits, refused))
            };
            scope.spawn(move || network.within(ask_all)?)
        });
        clients.map(|client| client.join().expect("a client does not panic"))
    });
    Ok(Latencies { search: search?, read: read?, write: write? })
}

/// With its key, a write might be taken for a retry, and cost nothing.
pub fn without_key(request: &Request) -> Request {
    let mut request = request.clone();
    match &mut request {
        Request::Create(create) => create.key = None,
        Request::Edit(_, edit) => edit.key = None,
        _ => {}
    }
    request
}

impl Latency {
    fn of(mut waits: Vec<Duration>, refused: usize) -> Self {
        waits.sort_unstable();
        let at = |percent: usize| waits.get((waits.len() * percent).div_ceil(100).saturating_sub(1));
        let [p50_ms, p99_ms, max_ms] =
            [50, 99, 100].map(|percent| at(percent).map_or(0.0, |it| it.as_secs_f64() * 1e3));
        Self { count: waits.len(), refused, p50_ms, p99_ms, max_ms }
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, it) in [("search", &self.search), ("read", &self.read), ("write", &self.write)] {
            write!(
                f,
                "\n    {name:<7}p50 {:>6.1} ms   p99 {:>7.1} ms   max {:>7.1} ms",
                it.p50_ms, it.p99_ms, it.max_ms
            )?;
            write!(f, "   of {}, {} refused", it.count, it.refused)?;
        }
        Ok(())
    }
}

//! The shelter's side of searches from the web: the kiosk's own search, given as JSON, at low priority.
//!
//! Its requests go to the replica in the background, where they give way to writes, links and staff. The rest of its
//! work is on other threads, and leaves the replica a core.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use floodline_api::{Coverage, Scope};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::device::Device;
use crate::public_search::{PublicNews, PublicPerson, PublicResults, kiosk_search};
use crate::screened::Screened;
use crate::seen::{Seen, local};

pub const PUBLIC_SEARCH: &str = "/public/search";
/// Far more than any name needs.
pub(crate) const MAX_NAME_CHARS: usize = 120;
/// A shelter works on two pages for each of up to 8 cores, and staff must find some of those places free.
const AT_ONCE: usize = 7;
const MAX_WAITING: usize = 256;
/// A search that has waited this long for its turn is refused.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicQuery {
    pub name: String,
}

/// All that leaves the shelter for a search from outside.
#[derive(Serialize, Deserialize)]
pub struct PublicAnswer {
    pub(crate) people: Vec<Told>,
    pub(crate) more: bool,
    /// A shelter of release 0.3.0 sends none.
    #[serde(default)]
    pub(crate) coverage: Covered,
}

/// How much a search covered. It is the same whatever was asked, and names no device.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Covered {
    /// Some news has reached the shelter and is not shown yet.
    pub held_back: bool,
    /// The device keeps only some records.
    pub partial: bool,
    pub camps: Vec<CampAge>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CampAge {
    pub camp: String,
    /// Whole hours since its latest news was written. Null if none has arrived, or none can be dated.
    pub hours: Option<u64>,
}

impl From<Coverage> for Covered {
    fn from(Coverage { scope, copy_of: _, news, held_back }: Coverage) -> Self {
        let camps = news.into_iter().map(|it| CampAge { camp: it.camp, hours: it.age_s.map(|age| age / 3600) });
        Self { held_back: held_back.is_some(), partial: scope != Scope::AllArrived, camps: camps.collect() }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Told {
    pub name: String,
    #[serde(flatten)]
    pub news: News,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "news", rename_all = "snake_case")]
pub(crate) enum News {
    Safe { age: (u32, u32), places: Vec<SeenAt> },
    Missing { when: String },
    Ask,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SeenAt {
    pub place: String,
    pub when: String,
}

/// A relative may be in any time zone, so a time has the shelter's offset.
fn time(at: i64) -> String {
    local(at).strftime("%F %H:%M (UTC%:z)").to_string()
}

fn when(seen: Seen) -> String {
    if seen.is_a_day() { seen.day_and_time().0 } else { time(seen.from) }
}

impl From<PublicResults> for PublicAnswer {
    fn from(PublicResults { people, has_more, coverage }: PublicResults) -> Self {
        let tell = |PublicPerson { name, news }| {
            let news = match news {
                PublicNews::Safe { age, places } => {
                    let places =
                        places.iter().map(|(place, seen)| SeenAt { place: place.to_string(), when: when(*seen) });
                    News::Safe { age, places: places.collect() }
                }
                PublicNews::Missing { at } => News::Missing { when: time(at) },
                PublicNews::AskAtTheDesk => News::Ask,
            };
            Told { name, news }
        };
        let people = people.into_iter().map(Screened::into_inner).map(tell).collect();
        Self { people, more: has_more, coverage: coverage.into() }
    }
}

struct Waiting<T> {
    name: String,
    since: Instant,
    answer: oneshot::Sender<T>,
}

type Queue = mpsc::Sender<Waiting<Option<PublicAnswer>>>;

/// These routes are not behind the desk's guard, which would hand out a session that changes with what was looked at.
pub(crate) fn routes(mut device: Device) -> Router {
    let ((queue, waiting), handle) = (mpsc::channel(MAX_WAITING), device.handle.clone());
    let spare_cores = std::thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
    device.handle = handle.in_background();
    handle.spawn_vital(run_in_order(waiting, spare_cores.clamp(1, AT_ONCE), move |name| {
        let device = device.new_session();
        // The reason for a failure is for staff.
        async move {
            let found = device.handle.in_turn(kiosk_search(&device, &name, device.now())).await;
            found.ok()?.ok().map(PublicAnswer::from)
        }
    }));
    Router::new()
        .route(PUBLIC_SEARCH, post(search))
        .route_layer(from_fn_with_state(handle.access().clone(), floodline_node::require_token))
        .layer(DefaultBodyLimit::max(4 << 10))
        .with_state(queue)
}

async fn run_in_order<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    mut waiting: mpsc::Receiver<Waiting<T>>,
    at_once: usize,
    search: impl Fn(String) -> F,
) {
    let mut running = JoinSet::new();
    while let Some(Waiting { name, since, answer }) = waiting.recv().await {
        while running.len() >= at_once {
            running.join_next().await;
        }
        if since.elapsed() < PATIENCE {
            let found = search(name);
            running.spawn(async move { _ = answer.send(found.await) });
        }
    }
    while running.join_next().await.is_some() {}
}

async fn search(State(queue): State<Queue>, body: axum::body::Bytes) -> Response {
    let refuse = |status: StatusCode, error: &str, message: &str| {
        (status, Json(serde_json::json!({"error": error, "message": message}))).into_response()
    };
    let query = serde_json::from_slice::<PublicQuery>(&body).ok();
    let Some(PublicQuery { name }) = query.filter(|it| (1..=MAX_NAME_CHARS).contains(&it.name.trim().chars().count()))
    else {
        let advice = format!("send {{\"name\": NAME}}, with 1 to {MAX_NAME_CHARS} characters");
        return refuse(StatusCode::BAD_REQUEST, "invalid", &advice);
    };
    let (answer, answered) = oneshot::channel();
    // A full queue drops the search, and so does a long wait.
    let _ = queue.try_send(Waiting { name: name.trim().into(), since: Instant::now(), answer });
    match answered.await {
        Ok(Some(answer)) => Json(answer).into_response(),
        Ok(None) => {
            let advice =
                "this device cannot tell the public of anybody just now, or is overloaded: see its status page";
            refuse(StatusCode::SERVICE_UNAVAILABLE, "unavailable", advice)
        }
        Err(_) => refuse(StatusCode::TOO_MANY_REQUESTS, "busy", "too many searches are waiting: try again shortly"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn of_a_flood_of_searches_a_few_run_at_once_and_those_that_wait_too_long_are_refused() {
        let ((queue, waiting), start, each) = (mpsc::channel(MAX_WAITING), Instant::now(), Duration::from_millis(100));
        let ask = |_| {
            let (answer, answered) = oneshot::channel();
            let _ = queue.try_send(Waiting { name: String::new(), since: start, answer });
            answered
        };
        let asked = Vec::from_iter((0..1000).map(ask));
        tokio::spawn(run_in_order(waiting, 4, move |_| tokio::time::sleep(each)));
        let answered = futures_util::future::join_all(asked).await.into_iter().flatten().count();
        assert_eq!((answered, start.elapsed()), (4 * 30, PATIENCE));
    }
}

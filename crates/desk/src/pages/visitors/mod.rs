//! The page on which anybody's phone can say "I am safe", report somebody missing or log a sighting.
//!
//! The page is the same for everybody, and is made without reading the device, so it can disclose nothing. What it
//! sends goes only to the tray. `docs/visitors.md` describes it.

mod forms;
mod languages;
mod page;

use axum::extract::Query;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Form, Json};
use floodline_api::{CAMP, SOURCE_DATE};
use serde::Serialize;

pub use self::languages::{LANGUAGES, Language};
use super::form::{MAX_LINE, Typed};
use crate::address::escaped;
use crate::ids::fingerprint;
use crate::problem::Outcome;
use crate::tray::{self, Contents, Submission, Version};
use crate::visit::{Visit, Visitor};

pub const ADDRESS: &str = "/visit";
/// A browser opens its copy for a year without asking the shelter. The script replaces a copy that is out of date.
const KEEP_A_COPY: &str = "max-age=31536000";
/// The input in which the script says how many seconds a draft has waited. A phone's time of day is not trusted.
const WAITED: &str = "waited";
/// The input that has a draft's random key. No other visitor can guess it, and so change the draft or ask after it.
const KEY: &str = "key";
/// The input that numbers a draft's versions.
const VERSION: &str = "version";
/// The input in which a change that has a key of its own, and no number, names its draft.
const FIRST_KEY: &str = "first-key";
/// The input that says that the visitor has taken the draft back.
const DELETED: &str = "deleted";
/// In `DELETED`: the visitor is only changing the draft, or has taken it to another shelter.
const CHANGING: &str = "changing";
/// The input that says that the draft has been sent before, so a tray that lacks it may have lost it.
const AGAIN: &str = "again";
/// The input that says which shelter a draft is for, and the header in which the script learns that name.
const SHELTER: &str = "floodline-shelter";
/// The input that asks what has become of some drafts: a key, a dot and a version for each, with spaces between.
const ASK_AFTER: &str = "ask-after";
/// The script asks after no more than this at once.
const MAX_ASKED_AFTER: usize = 200;
/// The input that names the camp to which a draft was first sent. The script learns that from `CAMP_HEADER`.
const FIRST_CAMP: &str = "first-camp";
const CAMP_HEADER: &str = "floodline-camp";
/// The input with the time at the last shelter that the phone had heard when it dated a draft, from `TIME_HEADER`.
const NOT_BEFORE: &str = "not-before";
const TIME_HEADER: &str = "floodline-time";
/// A draft that seems older than this was written on a phone whose clock has been set since.
const MAX_WAIT_S: i64 = 60 * 86_400;

/// All that a visitor is told. A draft that the tray has had before is `Received`, whatever staff did with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "receipt", rename_all = "snake_case")]
enum Receipt {
    Received,
    /// It has been received, but staff had already accepted another version of the draft.
    Late,
    /// It is for another shelter, which has the same address on its own network.
    Elsewhere,
    /// The draft has to be changed.
    Invalid {
        input: &'static str,
    },
    /// The tray is full, this phone has sent too much, or the device cannot write. The draft can be sent again later.
    Busy,
}

impl Receipt {
    fn is_received(self) -> bool {
        matches!(self, Self::Received | Self::Late)
    }
}

/// It stands for the camp, so that phones hand their drafts in again to a laptop that replaces this one.
fn shelter_name(visit: &Visit) -> String {
    fingerprint([&*format!("{:?}", visit.desk.handle.claims().camp.map(|camp| camp.0))])
}

pub async fn show(Extension(visit): Visitor, Query(query): Query<Typed>, asked: HeaderMap) -> Response {
    let page = page::render(Language::of(query.get("language")), None);
    let version = format!("\"{}\"", fingerprint([&*page.0]));
    let is_current = asked.get(header::IF_NONE_MATCH).is_some_and(|theirs| *theirs == version);
    let (shelter, camp, time) = (shelter_name(&visit), escaped(visit.device.camp()), visit.device.now().to_string());
    let headers = [
        (HeaderName::from_static(CAMP_HEADER), camp.as_str()),
        (HeaderName::from_static(TIME_HEADER), time.as_str()),
        (HeaderName::from_static(SHELTER), shelter.as_str()),
        (header::CONTENT_SECURITY_POLICY, page::POLICY.as_str()),
        (header::CACHE_CONTROL, KEEP_A_COPY),
        (header::ETAG, &version),
    ];
    if is_current { (StatusCode::NOT_MODIFIED, headers).into_response() } else { (headers, page).into_response() }
}

/// The page as a locked device serves it. Any other answer to a reload would replace the browser's offline copy.
pub fn while_locked(query: &Typed) -> Response {
    let headers = [(header::CONTENT_SECURITY_POLICY, page::POLICY.as_str()), (header::CACHE_CONTROL, KEEP_A_COPY)];
    (headers, page::render(Language::of(query.get("language")), None)).into_response()
}

pub async fn submit(Extension(visit): Visitor, asked: HeaderMap, Form(typed): Form<Typed>) -> Response {
    let is_draft = typed.get(ASK_AFTER).is_empty();
    let ration = if is_draft { &visit.desk.submissions } else { &visit.desk.enquiries };
    let is_admitted = visit.has_own_name && ration.take(visit.address).is_ok();
    let receipt = if !is_admitted {
        Receipt::Busy
    } else if !["", &shelter_name(&visit)].contains(&typed.get(SHELTER)) {
        Receipt::Elsewhere
    } else if is_draft {
        receive(&visit, typed.clone()).await
    } else if let Ok(fates) = fates(&visit, typed.get(ASK_AFTER)).await {
        return Json(serde_json::json!({ "fates": fates })).into_response();
    } else {
        Receipt::Busy
    };
    let status = match receipt {
        Receipt::Received | Receipt::Late => StatusCode::OK,
        Receipt::Elsewhere => StatusCode::CONFLICT,
        Receipt::Invalid { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        Receipt::Busy => StatusCode::TOO_MANY_REQUESTS,
    };
    if asked.get(header::ACCEPT).is_some_and(|wanted| wanted == "application/json") {
        return (status, Json(receipt)).into_response();
    }
    let page = page::render(Language::of(typed.get("language")), Some((&typed, receipt)));
    (status, [(header::CONTENT_SECURITY_POLICY, page::POLICY.as_str())], page).into_response()
}

async fn fates(visit: &Visit, asked: &str) -> Outcome<Vec<tray::Fate>> {
    let version = |text: &str| {
        let (key, number) = text.rsplit_once('.').unwrap_or((text, ""));
        (fingerprint([key]), number.parse().unwrap_or(0))
    };
    let versions: Vec<_> = asked.split(' ').take(MAX_ASKED_AFTER).map(version).collect();
    visit.device.rows(move |rows| Ok(tray::fates(rows, &versions))).await
}

async fn receive(visit: &Visit, mut typed: Typed) -> Receipt {
    let [waited, not_before, camp, number, again, _] =
        [WAITED, NOT_BEFORE, FIRST_CAMP, VERSION, AGAIN, SHELTER].map(|input| typed.0.remove(input));
    let Ok(number) = number.map(|number| number.parse::<u32>()).transpose() else {
        return Receipt::Invalid { input: VERSION };
    };
    // A page that numbers no versions does not know the receipt `Late`, and would send nothing after it.
    let (now, knows_late) = (visit.device.now(), number.is_some());
    let written_at = written_at(now, [waited, not_before].map(|seconds| seconds?.parse().ok()));
    let camp = camp.filter(|camp| (1..=MAX_LINE).contains(&camp.chars().count()) && camp != visit.device.camp());
    let key = [FIRST_KEY, KEY].map(|input| typed.get(input)).into_iter().find(|key| !key.is_empty());
    let draft = key.map(|key| fingerprint([key]));
    // Without the script, the same words from the same phone count once a day.
    typed.0.entry(KEY.into()).or_insert_with(|| format!("{} {}", visit.address, now / 86_400));
    let (words, number) = (typed.fingerprint(), number.or(typed.get(FIRST_KEY).is_empty().then_some(0)));
    let version = Version { draft: draft.unwrap_or_else(|| words.clone()), number, words };
    let (contents, wrong) =
        match typed.get(DELETED).is_empty().then(|| read(visit, &typed, written_at, camp, again.is_some())) {
            None if typed.get(DELETED) == CHANGING => (Contents::Changing, None),
            None => (Contents::Withdrawn, None),
            Some(Ok(submission)) => (Contents::Valid(submission), None),
            Some(Err(input)) => (Contents::Invalid, Some(input)),
        };
    let sender = visit.address;
    match (visit.device.rows(move |rows| tray::receive(rows, version, sender, contents)).await, wrong) {
        (Err(_), _) => Receipt::Busy,
        (Ok(_), Some(input)) => Receipt::Invalid { input },
        (Ok(true), None) if knows_late => Receipt::Late,
        (Ok(_), None) => Receipt::Received,
    }
}

/// A phone whose clock has been set since it dated a draft gives a wait that cannot be true. The draft then gets the
/// earliest date that it can have, so that it outranks no later news.
fn written_at(now: i64, [waited, not_before]: [Option<i64>; 2]) -> i64 {
    match waited.unwrap_or(0) {
        waited @ 0..=MAX_WAIT_S => now - waited,
        _ => not_before.unwrap_or(now).clamp(now - MAX_WAIT_S, now),
    }
}

/// `other_camp` is where the draft was written, if that is not here. The error is the name of the first input that is wrong.
fn read(
    visit: &Visit,
    typed: &Typed,
    written_at: i64,
    other_camp: Option<String>,
    is_recovered: bool,
) -> Result<Submission, &'static str> {
    let form = forms::Form::named(typed.get("form")).ok_or("form")?;
    let mut fields = form.read(typed, written_at, visit.device.now())?;
    // A record that has a date of its own does not take its camp from its writer.
    let camp = other_camp.or_else(|| fields.contains_key(SOURCE_DATE).then(|| visit.device.camp().into()));
    fields.extend(camp.map(|camp| (CAMP.into(), camp.into())));
    let (kind, language) = (form.kind, Language::of(typed.get("language")).code.into());
    Ok(Submission {
        kind,
        fields,
        language,
        written_at,
        acceptance: None,
        first_key: None,
        is_correction: false,
        is_recovered,
    })
}

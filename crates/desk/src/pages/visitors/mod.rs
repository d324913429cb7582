//! The page on which anybody's phone can say "I am safe", report somebody missing or log a sighting.
//!
//! The page is the same for everybody, and is made without reading the device, so it can disclose nothing. What it
//! sends goes only to the tray. `docs/visitors.md` describes it.

mod forms;
mod languages;
mod page;

use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Form, Json};
use floodline_api::{CAMP, SOURCE_DATE};
use serde::Serialize;

pub use self::forms::TOLD_BY;
pub use self::languages::{LANGUAGES, Language};
use super::form::Typed;
use crate::ids::fingerprint;
use crate::tray::{self, Submission};
use crate::visit::{Visit, Visitor};

pub const ADDRESS: &str = "/visit";
/// A browser opens its copy for a year without asking the shelter. The script replaces a copy that is out of date.
const KEEP_A_COPY: &str = "max-age=31536000";
/// The input in which the script says how many seconds a draft has waited. A phone's time of day is not trusted.
const WAITED: &str = "waited";
/// The input in which a changed or deleted draft names the key that it had at first.
const FIRST_KEY: &str = "first-key";
/// The input that says that the visitor has deleted the draft.
const DELETED: &str = "deleted";
/// A draft that seems older than a year was written on a phone whose clock has been set since.
const MAX_WAIT_S: i64 = 365 * 86_400;

/// All that a visitor is told. A draft that the tray has had before is `Received`, whatever staff did with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "receipt", rename_all = "snake_case")]
enum Receipt {
    Received,
    /// The draft has to be changed.
    Invalid {
        input: &'static str,
    },
    /// The tray is full, this phone has sent too much, or the device cannot write. The draft can be sent again later.
    Busy,
}

pub async fn show(Query(query): Query<Typed>, asked: HeaderMap) -> Response {
    let page = page::render(Language::of(query.get("language")), None);
    let version = format!("\"{}\"", fingerprint([&*page.0]));
    let is_current = asked.get(header::IF_NONE_MATCH).is_some_and(|theirs| *theirs == version);
    let headers = [
        (header::CONTENT_SECURITY_POLICY, page::POLICY.as_str()),
        (header::CACHE_CONTROL, KEEP_A_COPY),
        (header::ETAG, &version),
    ];
    if is_current { (StatusCode::NOT_MODIFIED, headers).into_response() } else { (headers, page).into_response() }
}

pub async fn submit(Extension(visit): Visitor, asked: HeaderMap, Form(typed): Form<Typed>) -> Response {
    let receipt = receive(&visit, typed.clone()).await;
    let status = match receipt {
        Receipt::Received => StatusCode::OK,
        Receipt::Invalid { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        Receipt::Busy => StatusCode::TOO_MANY_REQUESTS,
    };
    if asked.get(header::ACCEPT).is_some_and(|wanted| wanted == "application/json") {
        return (status, Json(receipt)).into_response();
    }
    let page = page::render(Language::of(typed.get("language")), Some((&typed, receipt)));
    (status, [(header::CONTENT_SECURITY_POLICY, page::POLICY.as_str())], page).into_response()
}

async fn receive(visit: &Visit, mut typed: Typed) -> Receipt {
    if !visit.has_own_name || visit.desk.submissions.take(visit.address).is_err() {
        return Receipt::Busy;
    }
    let waited = typed.0.remove(WAITED).and_then(|seconds| seconds.parse::<i64>().ok()).unwrap_or(0);
    let now = visit.device.now();
    // The script gives each draft a random key. Only such a key, which no other visitor can guess, withdraws a draft.
    let first_key = [FIRST_KEY, "key"].map(|input| typed.get(input)).into_iter().find(|key| !key.is_empty());
    let first_key = first_key.map(|key| fingerprint([key]));
    // Without the script, the same words from the same phone count once a day.
    typed.0.entry("key".into()).or_insert_with(|| format!("{} {}", visit.address, now / 86_400));
    let draft = typed.fingerprint();
    // The earlier version goes even if this one is then refused, since the phone keeps a draft that has been refused.
    if let Some(first_key) = first_key.clone().filter(|_| !typed.get(FIRST_KEY).is_empty()) {
        let successor = draft.clone();
        let withdrawal = visit.device.rows(move |rows| {
            tray::withdraw(rows, &first_key, &successor);
            Ok(())
        });
        if withdrawal.await.is_err() {
            return Receipt::Busy;
        } else if !typed.get(DELETED).is_empty() {
            return Receipt::Received;
        }
    }
    let Some(form) = forms::Form::named(typed.get("form")) else { return Receipt::Invalid { input: "form" } };
    let written_at = now - waited.clamp(0, MAX_WAIT_S);
    let mut fields = match form.read(&typed, written_at, now) {
        Ok(fields) => fields,
        Err(input) => return Receipt::Invalid { input },
    };
    if fields.contains_key(SOURCE_DATE) {
        // A record that has a date of its own does not take its camp from its writer.
        fields.insert(CAMP.into(), visit.device.camp().into());
    }
    let language = Language::of(typed.get("language")).code.into();
    let submission = Submission { kind: form.kind, fields, language, written_at, acceptance: None, first_key };
    let sender = visit.address;
    match visit.device.rows(move |rows| tray::add(rows, &draft, sender, &submission)).await {
        Ok(()) => Receipt::Received,
        Err(_) => Receipt::Busy,
    }
}

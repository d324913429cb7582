//! How a request in HTTP reaches the device.

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequest, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use floodline_api::{Reply, Request, SESSION_HEADER, Session};
use floodline_record::check_exact;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::reply::{Done, Outcome, Problem, StageNow, answer};
use crate::Handle;
use crate::driven::CALL_HEADER;
use crate::handle::Errand;

/// A JSON body. It is refused if parsing would change what it says.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: axum::extract::Request, state: &S) -> Result<Self, Problem> {
        let Json(text) = Json::<Box<RawValue>>::from_request(request, state).await?;
        check_exact(text.get()).map_err(|error| Problem::new(StatusCode::BAD_REQUEST, "invalid", error))?;
        Ok(Self(Json::from_bytes(text.get().as_bytes())?.0))
    }
}

/// For a POST that takes no body. Any that is sent is read all the same, so that the connection can be used again.
pub struct IgnoredBody;

impl<S: Send + Sync> FromRequest<S> for IgnoredBody {
    type Rejection = Problem;

    async fn from_request(request: axum::extract::Request, state: &S) -> Result<Self, Problem> {
        let body = Bytes::from_request(request, state).await;
        body.map(|_| Self).map_err(|rejection| JsonRejection::from(rejection).into())
    }
}

/// Axum's extractors, but failing in JSON.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub struct Query<T>(pub T);

/// The device, as one client sees it.
pub struct Client {
    handle: Handle,
    session: Option<Session>,
    /// The lab's number for this call, until the device has been given it.
    call: Option<u64>,
}

impl Drop for Client {
    fn drop(&mut self) {
        if let Some(call) = self.call {
            let _ = self.handle.errands.try_send(Errand::TurnedAway(call));
        }
    }
}

impl FromRequestParts<Handle> for Client {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, handle: &Handle) -> Result<Self, Problem> {
        let header = parts.headers.get(SESSION_HEADER).filter(|value| !value.is_empty());
        let session = header.map(|value| Session(String::from_utf8_lossy(value.as_bytes()).into()));
        let call = parts.headers.get(CALL_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        Ok(Self { handle: handle.clone(), session, call })
    }
}

impl Client {
    pub async fn reply(mut self, mut request: Request) -> Result<(Reply, Session), Problem> {
        super::photos::remove_metadata(&mut request)?;
        let response = self.handle.call(request, self.session.take(), self.call.take()).await?;
        match response.result {
            Ok(reply) => Ok((reply, response.session)),
            Err(refusal) => Err(Problem::refused(&refusal, response.session)),
        }
    }

    pub async fn ask(self, request: Request) -> Outcome {
        // Only these may be turned away when the shelter is overloaded.
        if !matches!(request, Request::Search(_) | Request::List(_)) {
            return self.ask_now(request).await;
        }
        let (handle, asking) = (self.handle.clone(), self.ask_now(request));
        handle.in_turn(asking).await.map_err(|cause| Problem::new(StatusCode::TOO_MANY_REQUESTS, "busy", cause))?
    }

    /// The status, without the names that have been searched for unless the client `may_read` records.
    pub async fn ask_status(self, may_read: bool) -> Outcome {
        let (Reply::Status(mut status), session) = self.reply(Request::Status).await? else {
            unreachable!("a request for the status is answered with it")
        };
        status.unanswered_searches.retain(|_| may_read);
        Ok(answer(status, session))
    }

    async fn ask_now(self, request: Request) -> Outcome {
        let (reply, session) = self.reply(request).await?;
        Ok(match reply {
            Reply::Written(written) => answer(written, session),
            Reply::Reading(reading) => answer(reading, session),
            Reply::Found(found) => answer(found, session),
            Reply::Listing(listing) => answer(listing, session),
            Reply::Stage(stage) => answer(StageNow { stage }, session),
            Reply::Links(links) => answer(links, session),
            Reply::Marks(marks) => answer(marks, session),
            Reply::Stranded(stranded) => answer(stranded, session),
            Reply::Status(status) => answer(status, session),
            Reply::Overview(overview) => answer(overview, session),
            Reply::Changes(changes) => answer(changes, session),
            Reply::Erasure(erasure) => answer(erasure, session),
            Reply::Erasures(erasures) => answer(erasures, session),
            Reply::Done => answer(Done {}, session),
        })
    }
}

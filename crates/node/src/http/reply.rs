//! How answers and errors look in HTTP.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use floodline_api::{Refusal, Reply, Request, SESSION_HEADER, Session, Stage};
use floodline_disk::DiskError;
use serde::Serialize;
use utoipa::ToSchema;

use crate::driven::CALL_HEADER;
use crate::handle::Errand;
use crate::{Handle, Unavailable};

/// A reply's own fields, and the session to send with the next request.
#[derive(Serialize, ToSchema)]
pub struct Answer<T> {
    #[serde(flatten)]
    reply: T,
    session: Session,
}

#[derive(Serialize, ToSchema)]
pub struct StageNow {
    stage: Stage,
}

#[derive(Serialize, ToSchema)]
pub struct Done {}

#[derive(Serialize, ToSchema)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    /// For programs: `invalid`, `too_large`, `full`, `catching_up`, `not_written_here`, `not_custodied`,
    /// `not_a_shelter`, `not_delegated`, `busy`, `unauthorized`, `no_such_route`, `disk_full` or `unavailable`.
    /// After the last two a write may or may not have been made, and should be sent again with the same key.
    error: &'static str,
    /// For people: what went wrong, and what to do.
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    session: Option<Session>,
}

impl Problem {
    pub fn new(status: StatusCode, error: &'static str, message: impl ToString) -> Self {
        Self { status, error, message: message.to_string(), session: None }
    }

    fn refused(refusal: &Refusal, session: Session) -> Self {
        let status = match refusal {
            Refusal::Invalid(_) => StatusCode::BAD_REQUEST,
            Refusal::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Refusal::Full => StatusCode::INSUFFICIENT_STORAGE,
            Refusal::CatchingUp => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::NotWrittenHere => StatusCode::NOT_FOUND,
            Refusal::NotCustodied => StatusCode::CONFLICT,
            Refusal::NotAShelter => StatusCode::FORBIDDEN,
            Refusal::Busy => StatusCode::TOO_MANY_REQUESTS,
        };
        Self { session: Some(session), ..Self::new(status, refusal.code(), refusal) }
    }
}

fn with_session(status: StatusCode, session: Option<&Session>, body: impl Serialize) -> Response {
    // A token that was refused comes back as it was sent, which may be no fit value for a header.
    let header = session.and_then(|session| HeaderValue::try_from(&session.0).ok());
    (status, header.map(|header| [(SESSION_HEADER, header)]), Json(body)).into_response()
}

pub fn answer(reply: impl Serialize, session: Session) -> Response {
    let answer = Answer { reply, session };
    with_session(StatusCode::OK, Some(&answer.session), &answer)
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        with_session(self.status, self.session.as_ref(), &self)
    }
}

impl From<Unavailable> for Problem {
    fn from(cause: Unavailable) -> Self {
        match cause {
            Unavailable::Disk(DiskError::Full) => Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk_full", cause),
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", cause),
        }
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                let most = floodline_record::MAX_WRITE_BYTES / 1024;
                let advice =
                    format!("the request is too large: one write holds at most {most} KB, so split it into edits");
                Self::new(rejection.status(), "too_large", advice)
            }
            _ => Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text()),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text())
    }
}

/// Axum's extractors, but failing in JSON.
#[derive(FromRequest)]
#[from_request(via(Json), rejection(Problem))]
pub struct Body<T>(pub T);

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

pub type Outcome = Result<Response, Problem>;

impl Client {
    pub async fn reply(mut self, request: Request) -> Result<(Reply, Session), Problem> {
        let response = self.handle.call(request, self.session.take(), self.call.take()).await?;
        match response.result {
            Ok(reply) => Ok((reply, response.session)),
            Err(refusal) => Err(Problem::refused(&refusal, response.session)),
        }
    }

    pub async fn ask(self, request: Request) -> Outcome {
        let (reply, session) = self.reply(request).await?;
        Ok(match reply {
            Reply::Written(written) => answer(written, session),
            Reply::Reading(reading) => answer(reading, session),
            Reply::Found(found) => answer(found, session),
            Reply::Listing(listing) => answer(listing, session),
            Reply::Stage(stage) => answer(StageNow { stage }, session),
            Reply::Stranded(stranded) => answer(stranded, session),
            Reply::Status(status) => answer(status, session),
            Reply::Done => answer(Done {}, session),
        })
    }
}

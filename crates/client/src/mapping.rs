//! Each request as HTTP, and each body that comes back as a response.

use floodline_api::{ErasureRuling, Refusal, Reply, Request, Response, Session, Stage};
use serde::{Deserialize, Serialize};

use crate::ClientError;

/// A request, as HTTP.
pub struct Call {
    pub method: &'static str,
    pub path: String,
    /// JSON, or empty.
    pub body: Vec<u8>,
}

impl Call {
    pub fn of(request: &Request) -> Self {
        fn json(value: impl Serialize) -> Vec<u8> {
            serde_json::to_vec(&value).expect("requests always encode")
        }
        let (method, path, body) = match request {
            Request::Create(create) => ("POST", "records".into(), json(create)),
            Request::Edit(id, edit) => ("PATCH", format!("records/{id}"), json(edit)),
            Request::Read(id) => ("GET", format!("records/{id}"), Vec::new()),
            Request::Fetch(id) => ("POST", format!("records/{id}/fetch"), Vec::new()),
            Request::Release(id) => ("POST", format!("records/{id}/release"), Vec::new()),
            Request::Search(search) => ("POST", "search".into(), json(search)),
            Request::List(list) => {
                let kind = String::from_utf8_lossy(&json(list.kind)).replace('"', "");
                let after = list.after.map(|id| format!("&after={id}")).unwrap_or_default();
                ("GET", format!("records?kind={kind}&limit={}{after}", list.limit), Vec::new())
            }
            Request::Changes(follow) => ("POST", "changes".into(), json(follow)),
            Request::Links(entries) => ("POST", "links".into(), json(entries)),
            Request::Marks { known: None } => ("GET", "marks".into(), Vec::new()),
            Request::Marks { known: Some(known) } => ("GET", format!("marks?known={known}"), Vec::new()),
            Request::AcceptMarks => ("POST", "marks/accept".into(), Vec::new()),
            Request::Stage(id) => ("GET", format!("updates/{id}/stage"), Vec::new()),
            Request::CarryOn => ("POST", "carry-on".into(), Vec::new()),
            Request::DeclareLost(device) => ("POST", format!("devices/{device}/lost"), Vec::new()),
            Request::Revoke(device) => ("POST", format!("devices/{device}/revoke"), Vec::new()),
            Request::HeldBack { from } => ("GET", format!("held-back?from={from}"), Vec::new()),
            Request::Stranded { from } => ("GET", format!("stranded?from={from}"), Vec::new()),
            Request::Erasures => ("GET", "erasures".into(), Vec::new()),
            Request::Erasure(ErasureRuling::Order(erase)) => ("POST", "erasures".into(), json(erase)),
            Request::Erasure(ErasureRuling::Undo(id, undo)) => ("POST", format!("erasures/{id}/undo"), json(undo)),
            Request::Erasure(ErasureRuling::Confirm(id, confirm)) => {
                ("POST", format!("erasures/{id}/confirm"), json(confirm))
            }
            // The HTTP API screens every reply.
            Request::Unscreened(request) => return Self::of(request),
            Request::Overview => ("GET", "overview".into(), Vec::new()),
            Request::Locate(locate) => ("POST", "positions".into(), json(locate)),
            Request::Status => ("GET", "status".into(), Vec::new()),
        };
        Self { method, path: format!("/v1/{path}"), body }
    }
}

#[derive(Deserialize)]
struct Envelope {
    session: Option<Session>,
    error: Option<String>,
    message: Option<String>,
    stage: Option<Stage>,
}

/// Reads the body that came back for `request`, whatever its HTTP status.
pub fn decode(request: &Request, body: &[u8]) -> Result<Response, ClientError> {
    use serde_json::from_slice;

    let Envelope { session, error, message, stage } = from_slice(body)?;
    let (session, message) = (session.unwrap_or_default(), message.unwrap_or_default());
    let result = match error.as_deref() {
        None => Ok(match request {
            Request::Create(_) | Request::Edit(..) => Reply::Written(from_slice(body)?),
            Request::Read(_) | Request::Fetch(_) => Reply::Reading(from_slice(body)?),
            Request::Search(_) => Reply::Found(from_slice(body)?),
            Request::List(_) => Reply::Listing(from_slice(body)?),
            Request::Changes(_) => Reply::Changes(from_slice(body)?),
            Request::Links(_) => Reply::Links(from_slice(body)?),
            Request::Marks { .. } => Reply::Marks(from_slice(body)?),
            Request::Erasures => Reply::Erasures(from_slice(body)?),
            Request::Erasure(_) => Reply::Erasure(from_slice(body)?),
            Request::Unscreened(request) => return decode(request, body),
            Request::Overview => Reply::Overview(from_slice(body)?),
            Request::AcceptMarks | Request::Locate(_) => Reply::Done,
            Request::Stage(_) => {
                Reply::Stage(stage.ok_or(<serde_json::Error as serde::de::Error>::missing_field("stage"))?)
            }
            Request::Stranded { .. } | Request::HeldBack { .. } => Reply::Stranded(from_slice(body)?),
            Request::Status => Reply::Status(from_slice(body)?),
            Request::Release(_) | Request::CarryOn | Request::DeclareLost(_) | Request::Revoke(_) => Reply::Done,
        }),
        Some(code) => {
            Err(Refusal::from_code(code, &message).ok_or(ClientError::Failed { code: code.into(), message })?)
        }
    };
    Ok(Response { session, result })
}

pub(crate) fn failure_in(body: &[u8]) -> Result<(), ClientError> {
    let Envelope { error, message, .. } = serde_json::from_slice(body)?;
    error.map_or(Ok(()), |code| Err(ClientError::Failed { code, message: message.unwrap_or_default() }))
}

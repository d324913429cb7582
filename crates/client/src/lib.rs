//! A blocking client of a device's HTTP API.
//!
//! [`Call::of`] and [`decode`] are the mapping alone, for those who bring their own HTTP.

use std::io::Read;
use std::time::Duration;

use floodline_api::{Refusal, Reply, Request, Response, SESSION_HEADER, Session, Stage};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const MAX_REPLY_BYTES: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no device answers at {url} ({cause}): start it with `floodline serve`")]
    Unreachable { url: String, cause: ureq::Error },
    /// Not a [`Refusal`]: the request never got as far as the device's records, or its disk has failed.
    #[error("{message}")]
    Failed { code: String, message: String },
    #[error("that address answers, but not as a Floodline device of this version does ({0}): check it")]
    Garbled(#[from] serde_json::Error),
}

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
            Request::Stage(id) => ("GET", format!("updates/{id}/stage"), Vec::new()),
            Request::DeclareLost(device) => ("POST", format!("devices/{device}/lost"), Vec::new()),
            Request::Revoke(device) => ("POST", format!("devices/{device}/revoke"), Vec::new()),
            Request::Stranded { from } => ("GET", format!("stranded?from={from}"), Vec::new()),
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
            Request::Stage(_) => {
                Reply::Stage(stage.ok_or(<serde_json::Error as serde::de::Error>::missing_field("stage"))?)
            }
            Request::Stranded { .. } => Reply::Stranded(from_slice(body)?),
            Request::Status => Reply::Status(from_slice(body)?),
            Request::Release(_) | Request::DeclareLost(_) | Request::Revoke(_) => Reply::Done,
        }),
        Some(code) => {
            Err(Refusal::from_code(code, &message).ok_or(ClientError::Failed { code: code.into(), message })?)
        }
    };
    Ok(Response { session, result })
}

fn failure_in(body: &[u8]) -> Result<(), ClientError> {
    let Envelope { error, message, .. } = serde_json::from_slice(body)?;
    error.map_or(Ok(()), |code| Err(ClientError::Failed { code, message: message.unwrap_or_default() }))
}

/// One client of one device. It sends back the latest session that it was given.
pub struct Client {
    agent: ureq::Agent,
    url: String,
    token: String,
    pub session: Option<Session>,
}

impl Client {
    /// `url` is as in `http://127.0.0.1:7350`.
    pub fn new(url: &str, token: &str) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(Duration::from_secs(60))).build().into();
        Self { agent, url: url.trim_end_matches('/').into(), token: token.into(), session: None }
    }

    pub fn ask(&mut self, request: &Request) -> Result<Response, ClientError> {
        let response = decode(request, &self.call(Call::of(request))?)?;
        if !response.session.0.is_empty() {
            self.session = Some(response.session.clone());
        }
        Ok(response)
    }

    /// For the routes that are not a [`Request`].
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ClientError> {
        let body = self.call(Call { method: "POST", path: path.into(), body: serde_json::to_vec(body)? })?;
        failure_in(&body)?;
        Ok(serde_json::from_slice(&body)?)
    }

    /// For the routes whose bodies are postcard. Their errors are JSON all the same.
    pub fn post_packed<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ClientError> {
        let body = postcard::to_stdvec(body).expect("requests always encode");
        let body = self.call(Call { method: "POST", path: path.into(), body })?;
        if body.starts_with(br#"{"error""#) {
            failure_in(&body)?;
        }
        Ok(postcard::from_bytes(&body).map_err(<serde_json::Error as serde::de::Error>::custom)?)
    }

    /// For the desk's routes, whose files may be of any size and take any time.
    pub fn download(&self, path: &str) -> Result<impl Read + use<>, ClientError> {
        self.body_of(self.patient(self.agent.get(format!("{}{path}", self.url))).call())
    }

    pub fn upload(&self, path: &str, file: &mut dyn Read) -> Result<impl Read + use<>, ClientError> {
        let request = self.patient(self.agent.post(format!("{}{path}", self.url)));
        self.body_of(request.send(ureq::SendBody::from_reader(file)))
    }

    /// Sends one of the desk's forms.
    pub fn submit<'a>(
        &self,
        path: &str,
        form: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<(), ClientError> {
        self.body_of(self.patient(self.agent.post(format!("{}{path}", self.url))).send_form(form)).map(drop)
    }

    fn patient<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        let request = request.header("authorization", format!("Bearer {}", self.token));
        request.config().timeout_global(None).max_redirects(0).build()
    }

    fn body_of(
        &self,
        sent: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    ) -> Result<impl Read + use<>, ClientError> {
        let mut response = sent.map_err(|cause| ClientError::Unreachable { url: self.url.clone(), cause })?;
        if response.status().as_u16() >= 400 {
            let message = response.body_mut().read_to_string().unwrap_or_default();
            return Err(ClientError::Failed { code: "refused".into(), message });
        }
        Ok(response.into_body().into_reader())
    }

    /// Returns the body that comes back, whatever its HTTP status.
    pub fn call(&self, call: Call) -> Result<Vec<u8>, ClientError> {
        let attempt = || {
            let request = ureq::http::Request::builder()
                .method(call.method)
                .uri(format!("{}{}", self.url, call.path))
                .header("authorization", format!("Bearer {}", self.token))
                .header("content-type", "application/json")
                .header(SESSION_HEADER, self.session.as_ref().map_or("", |session| &session.0));
            let mut response = self.agent.run(request.body(call.body)?)?;
            response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec()
        };
        attempt().map_err(|cause| ClientError::Unreachable { url: self.url.clone(), cause })
    }
}

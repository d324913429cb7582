//! A blocking client of a device's HTTP API.
//!
//! [`Call::of`] and [`decode`] are the mapping alone, for those who bring their own HTTP.

mod mapping;

use std::io::Read;
use std::time::Duration;

use floodline_api::{Request, Response, SESSION_HEADER, Session};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::mapping::failure_in;
pub use self::mapping::{Call, decode};

const MAX_REPLY_BYTES: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no device answers at {url} ({cause}): start it with `floodline serve`")]
    Unreachable { url: String, cause: ureq::Error },
    /// Not a [`floodline_api::Refusal`]: the request never got as far as the device's records, or its disk has failed.
    #[error("{message}")]
    Failed { code: String, message: String },
    #[error("that address answers, but not as a Floodline device of this version does ({0}): check it")]
    Garbled(#[from] serde_json::Error),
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
        let request = request.header(SESSION_HEADER, self.session.as_ref().map_or("", |session| &session.0));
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

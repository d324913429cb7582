//! A blocking client of a device's HTTP API.
//!
//! [`Call::of`] and [`decode`] are the mapping alone, for those who bring their own HTTP.

mod mapping;

use std::hash::{BuildHasher, RandomState};
use std::io::{ErrorKind, Read};
use std::time::Duration;

use floodline_api::{Create, Edit, KeyPrefix, Refusal, Request, Response, SESSION_HEADER, Session};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::mapping::failure_in;
pub use self::mapping::{Call, decode};

const MAX_REPLY_BYTES: u64 = 256 << 20;
const MAX_IDLE: usize = 64;
const RETRY_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no device answers at {url} ({cause}): start it with `floodline serve`")]
    Unreachable { url: String, cause: ureq::Error },
    /// Not a [`floodline_api::Refusal`]: the request never got as far as the device's records, or its disk has failed.
    #[error("{message}")]
    Failed { code: String, message: String },
    #[error("that address answers, but not as a Floodline device of this version does ({0}): check it")]
    Garbled(#[from] serde_json::Error),
    #[error(
        "the write may or may not have been made: send it again with `--key {key}`, and it will count once. The cause was: {cause}"
    )]
    InDoubt { key: String, cause: Box<ClientError> },
}

impl ClientError {
    /// Whether a write that failed in this way may have been made all the same.
    fn leaves_doubt(&self) -> bool {
        match self {
            Self::Unreachable { cause: ureq::Error::Io(error), .. } => error.kind() != ErrorKind::ConnectionRefused,
            Self::Unreachable { cause, .. } => {
                !matches!(cause, ureq::Error::HostNotFound | ureq::Error::BadUri(_) | ureq::Error::Http(_))
            }
            Self::Failed { code, .. } => code == "unavailable" || code == "disk_full",
            Self::Garbled(_) | Self::InDoubt { .. } => true,
        }
    }
}

/// Text that no other write has in its key. [`Client::fresh_key`] gives it an order too.
pub fn fresh_key() -> String {
    // Each `RandomState` has its own keys, which start from the operating system's randomness.
    let [high, low] = [0, 1].map(|half| RandomState::new().hash_one(half));
    format!("{high:016x}{low:016x}")
}

/// One client of one device. It sends back the latest session that it was given.
pub struct Client {
    agent: ureq::Agent,
    url: String,
    token: String,
    pub session: Option<Session>,
    /// The first prefix is good until the device has forgotten a key, so there is no need to ask for one before then.
    key_prefix: KeyPrefix,
}

impl Client {
    /// `url` is as in `http://127.0.0.1:7350`.
    pub fn new(url: &str, token: &str) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        // `floodline web` shares one client among its threads.
        let config = config.max_idle_connections(MAX_IDLE).max_idle_connections_per_host(MAX_IDLE);
        let agent = config.timeout_global(Some(Duration::from_secs(60))).build().into();
        Self {
            agent,
            url: url.trim_end_matches('/').into(),
            token: token.into(),
            session: None,
            key_prefix: KeyPrefix::new(0),
        }
    }

    /// A key that no other write has, and that the device can never take for a new one once it has had it.
    pub fn fresh_key(&mut self) -> Result<String, ClientError> {
        let body = self.call(Call { method: "GET", path: "/v1/key".into(), body: Vec::new() })?;
        failure_in(&body)?;
        self.key_prefix = serde_json::from_slice(&body)?;
        Ok(self.key_prefix.key(&fresh_key()))
    }

    /// A write is given a key if it has none, and is sent again with that key if its answer is lost.
    pub fn ask(&mut self, request: &Request) -> Result<Response, ClientError> {
        let (Request::Create(Create { key, .. }) | Request::Edit(_, Edit { key, .. })) = request else {
            return self.ask_once(request);
        };
        if let Some(key) = key {
            return self.write(request.clone(), key.clone());
        }
        match self.write(request.clone(), self.key_prefix.key(&fresh_key()))? {
            // That was the key's first use, so nothing has been written with it.
            Response { result: Err(Refusal::KeyExpired), .. } => {
                let key = self.fresh_key()?;
                self.write(request.clone(), key)
            }
            response => Ok(response),
        }
    }

    fn write(&mut self, mut request: Request, key: String) -> Result<Response, ClientError> {
        if let Request::Create(Create { key: slot, .. }) | Request::Edit(_, Edit { key: slot, .. }) = &mut request {
            *slot = Some(key.clone());
        }
        let cause = match self.ask_once(&request) {
            Err(cause) if cause.leaves_doubt() => Box::new(cause),
            settled => return settled,
        };
        for pause in RETRY_AFTER {
            std::thread::sleep(pause);
            // A refusal such as `catching_up` does not say whether the first try was written.
            if let Ok(response @ Response { result: Ok(_), .. }) = self.ask_once(&request) {
                return Ok(response);
            }
        }
        Err(ClientError::InDoubt { key, cause })
    }

    /// Sends the request once, as it is.
    pub fn ask_once(&mut self, request: &Request) -> Result<Response, ClientError> {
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
        let sent = self.patient(self.agent.get(format!("{}{path}", self.url))).call();
        // The desk sends a stranger to its page for signing in.
        if sent.as_ref().is_ok_and(|response| response.status().is_redirection()) {
            let message = "the device wants its API token: give it with `--token`, or use `--data`".into();
            return Err(ClientError::Failed { code: "refused".into(), message });
        }
        self.body_of(sent)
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use serde_json::{Value, json};

    use super::*;

    /// A device that has forgotten the keys below a count of 7. It answers each write that it takes with its count.
    fn forgetful_device() -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(|stream| BufReader::new(stream.unwrap())) {
                let head = Vec::from_iter(stream.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
                let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                let mut body = vec![0; length.unwrap_or(0)];
                stream.read_exact(&mut body).unwrap();
                let sent: Value = serde_json::from_slice(&body).unwrap_or_default();
                let reply = match sent["key"].as_str().and_then(KeyPrefix::count_in) {
                    _ if head[0].starts_with("GET /v1/key ") => json!(KeyPrefix::new(9)),
                    Some(count @ 7..) => {
                        let id = format!("1-00000000-{count}");
                        json!({"record": id, "update": id, "replaced": [], "retried": false})
                    }
                    _ => json!({"error": "key_expired"}),
                };
                write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{reply}").unwrap();
            }
        });
        url
    }

    #[test]
    fn a_client_renews_an_expired_key_only_if_it_has_just_made_that_key() {
        let mut client = Client::new(&forgetful_device(), "");
        let mut edit = |key| client.ask(&Request::Edit(Default::default(), Edit { key, ..Edit::default() })).unwrap();
        assert!(matches!(edit(None).result, Ok(floodline_api::Reply::Written(written)) if written.update.seq == 9));
        assert_eq!(edit(Some(KeyPrefix::new(3).key("slip"))).result, Err(Refusal::KeyExpired));
    }
}

//! What a locked device answers: one that waits for its key, and one that knows that it is revoked.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use floodline_api::{Protection, Session, Status};
use floodline_vault::{Credential, FolderKey};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;

use super::reply::{Done, Outcome, Problem, answer};
use super::request::Body;
use crate::{Addresses, Config, Folder, FolderError, Keyring, StartError};

/// A revoked device still answers these. The last three are what `floodline reinstate` uses, and show no record.
const WHILE_REVOKED: [&str; 4] = ["/v1/status", "/v1/roll/devices", "/v1/roll/rulings", "/v1/roll/annul"];
const WHILE_WAITING: [&str; 2] = ["/v1/status", "/v1/unlock"];
/// A keystore may not be ready when the computer has just started.
const ASK_KEYSTORE_EVERY: Duration = Duration::from_secs(10);
/// For the answer to the request that brought the key.
const LAST_ANSWERS: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Gate {
    pub keyring: Keyring,
    /// What browsers are shown in place of any page.
    pub pages: Router,
}

impl Gate {
    async fn refuse(&self, request: Request) -> Response {
        let is_for_api = ["/v1/", "/metrics"].iter().any(|start| request.uri().path().starts_with(start));
        if is_for_api || request.headers().contains_key(header::AUTHORIZATION) {
            let advice = FolderError::Locked(self.keyring.protection().unwrap_or(Protection::Password));
            return Problem::new(StatusCode::LOCKED, "locked", advice).into_response();
        }
        TowerToHyperService::new(self.pages.clone()).call(request).await.into_response()
    }
}

pub async fn unless_revoked(State(gate): State<Gate>, request: Request, next: Next) -> Response {
    if gate.keyring.is_revoked() && !WHILE_REVOKED.contains(&request.uri().path()) {
        return gate.refuse(request).await;
    }
    next.run(request).await
}

/// Each connection ends with its answer, so that the next request reaches the device once that has started.
async fn while_waiting(
    State((gate, is_over)): State<(Gate, Arc<AtomicBool>)>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match request.uri() {
        uri if is_over.load(Ordering::Relaxed) => Redirect::temporary(&uri.to_string()).into_response(),
        uri if WHILE_WAITING.contains(&uri.path()) => next.run(request).await,
        _ => gate.refuse(request).await,
    };
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}

async fn unlock(
    State(keyring): State<Keyring>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Body(key): Body<FolderKey>,
) -> Outcome {
    if !peer.ip().to_canonical().is_loopback() {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "unauthorized",
            "a device is unlocked only at its own keyboard",
        ));
    }
    let unlocked = tokio::task::spawn_blocking(move || keyring.unlock(Credential::Key(key))).await;
    let unlocked = unlocked.map_err(|_| crate::Unavailable::Stopped)?;
    unlocked.map_err(|error| Problem::new(StatusCode::FORBIDDEN, "unauthorized", error))?;
    Ok(answer(Done {}, Session::default()))
}

/// Serves until the folder has been unlocked, and returns the listener, at which later requests wait for the device.
///
/// Meanwhile the device sends no beacon and takes no link, so its camp elects a hub as it would without it.
pub fn wait_for_key(folder: &Folder, config: &Config, pages: Router) -> Result<TcpListener, StartError> {
    let _lock = floodline_store::lock(folder.path())?;
    let (label, access) = (folder.prepare_to_wait()?, super::Access::open(folder)?);
    let (address, listener) = super::bind(config)?;
    let (keyring, is_over) = (folder.keyring().clone(), Arc::<AtomicBool>::default());
    let status = Status {
        device: label.device.0,
        role: label.role.name().into(),
        duty: "locked".into(),
        protection: keyring.protection(),
        ..Status::default()
    };
    let api = Router::new()
        .route(
            WHILE_WAITING[0],
            get(async move || {
                answer(Status { key_trouble: crate::keyring::keystore_trouble(), ..status }, Session::default())
            }),
        )
        .route(WHILE_WAITING[1], post(unlock));
    let gate = Gate { keyring: keyring.clone(), pages };
    let router = super::guarded(api, config, access).with_state(keyring.clone());
    let router = router.layer(from_fn_with_state((gate, is_over.clone()), while_waiting));

    if let Err(error) = folder.note_addresses(Addresses { api: Some(address), links: None }) {
        tracing::warn!(%error, "commands will look for this device at `api` in floodline.toml");
    }
    let why = FolderError::Locked(keyring.protection().unwrap_or(Protection::Password));
    tracing::warn!(%why, api = format!("http://{address}"), "waiting for the key");
    let ask_keystore = async || {
        while keyring.protection() == Some(Protection::Keystore) {
            tokio::time::sleep(ASK_KEYSTORE_EVERY).await;
            let keyring = keyring.clone();
            let _ = tokio::task::spawn_blocking(move || keyring.unlock(Credential::Own)).await;
        }
        std::future::pending().await
    };
    let serve = async {
        tokio::select! {
            () = super::accept(tokio::net::TcpListener::from_std(listener.try_clone()?)?, router) => {}
            () = ask_keystore() => {}
            () = keyring.unlocked() => {}
        }
        is_over.store(true, Ordering::Relaxed);
        tokio::time::sleep(LAST_ANSWERS).await;
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.and_then(|runtime| runtime.block_on(serve)).map_err(StartError::Thread)?;
    Ok(listener)
}

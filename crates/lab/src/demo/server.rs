//! Serves the page of the live valley, on loopback.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::Sender;

use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use super::scene::{Control, Scene};
use crate::LabError;

const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/valley.css", "text/css; charset=utf-8", include_str!("page/valley.css")),
    ("/valley.js", "text/javascript; charset=utf-8", include_str!("page/valley.js")),
];

pub struct Server {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl Server {
    pub fn start(port: u16, scene: Arc<Mutex<Scene>>, controls: Sender<Control>) -> Result<Self, LabError> {
        let control = async move |Json(control)| match controls.send(control) {
            Ok(()) => StatusCode::NO_CONTENT,
            Err(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        let mut routes = Router::new().route("/control", post(control));
        routes = routes.route("/scene", get(async move || Json(scene.lock().clone())));
        for (path, kind, text) in FILES {
            routes = routes.route(path, get(([(header::CONTENT_TYPE, kind)], text)));
        }
        let listen = || -> std::io::Result<Self> {
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
            listener.set_nonblocking(true)?;
            let address = listener.local_addr()?;
            let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
            runtime.spawn(axum::serve(listener, routes.layer(from_fn(only_by_loopback_name))).into_future());
            Ok(Self { address, _runtime: runtime })
        };
        listen().map_err(|error| LabError::Setup(format!("cannot serve on port {port} ({error}): give another --port")))
    }
}

/// The page leads into every desk, so a site that points its own name at this computer must not read it.
async fn only_by_loopback_name(request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()?.split(':').next());
    match host {
        Some("127.0.0.1" | "localhost") => next.run(request).await,
        _ => StatusCode::MISDIRECTED_REQUEST.into_response(),
    }
}

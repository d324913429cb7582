//! The routes that `floodline drive` uses. Their bodies are the replica's own encoding, which is not a stable
//! interface, so they are left out of the OpenAPI description.

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::post;
use floodline_replica::{Bookmark, Freight};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::reply::{Outcome, Problem};
use crate::Handle;

/// Room for the largest single piece, after a helping of small ones.
const MAX_BODY_BYTES: usize = 2 << 20;

pub fn routes() -> Router<Handle> {
    Router::new()
        .route("/load", post(load))
        .route("/unload", post(unload))
        .route("/finish", post(finish))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

fn unpack<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    let advice = "that is not freight: use `floodline drive`, of the same version as the device";
    postcard::from_bytes(body).map_err(|_| Problem::new(StatusCode::BAD_REQUEST, "invalid", advice))
}

fn pack(value: impl Serialize) -> Outcome {
    let body = postcard::to_stdvec(&value).expect("freight always encodes");
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

async fn load(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let from: Bookmark = unpack(&body)?;
    pack(handle.with_replica(move |replica| replica.load(from)).await?)
}

async fn unload(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let freight: Vec<Freight> = unpack(&body)?;
    let advice =
        "this handheld keeps no copies for its camp: take the drive in at a shelter, a vehicle or the camp's hub";
    let unloaded = handle.with_replica(move |replica| replica.unload(&freight)).await?;
    pack(unloaded.ok_or(Problem::new(StatusCode::FORBIDDEN, "keeps_no_log", advice))?)
}

async fn finish(State(handle): State<Handle>) -> Outcome {
    pack(handle.with_replica(|replica| replica.finish_unloading()).await?)
}

//! The routes that `floodline drive` and `archive` use. Their bodies are the replica's own encoding, which is not a stable
//! interface, so they are left out of the OpenAPI description.

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::post;
use floodline_api::RecordId;
use floodline_fleet::{Certificate, Role};
use floodline_replica::{Bookmark, BoxId, Consignment};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::reply::{Outcome, Problem};
use super::request::IgnoredBody;
use crate::{AccountsError, Changes, DeskBackup, Extent, Handle, Unavailable, taken_boxes};

/// Room for the largest single piece, after a helping of small ones.
const MAX_BODY_BYTES: usize = 2 << 20;

pub fn routes() -> Router<Handle> {
    Router::new()
        .route("/load", post(load))
        .route("/unload", post(unload))
        .route("/finish", post(finish))
        .route("/taken", post(taken))
        .route("/readers", post(readers))
        .route("/annulled", post(annulled))
        .route("/extent", post(extent))
        .route("/send-for", post(send_for))
        .route("/standing", post(standing))
        .route("/desk/load", post(load_desk))
        .route("/desk/unload", post(unload_desk).layer(DefaultBodyLimit::max(2 * DeskBackup::MAX_BYTES)))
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
    let consignment: Consignment = unpack(&body)?;
    let advice =
        "this handheld keeps no copies for its camp: take the drive in at a shelter, a vehicle or the camp's hub";
    let unloaded = handle.with_replica(move |replica| replica.unload(&consignment)).await?;
    pack(unloaded.ok_or(Problem::new(StatusCode::FORBIDDEN, "keeps_no_log", advice))?)
}

async fn finish(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let whole: Option<Vec<BoxId>> = unpack(&body)?;
    pack(handle.with_replica(move |replica| replica.finish_unloading(whole.as_deref())).await?)
}

/// Notes some more locked boxes as taken whole, and gives all that are.
async fn taken(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let more: Vec<BoxId> = unpack(&body)?;
    let all = handle.desk(move |rows| taken_boxes::note(rows, &more).map(|()| taken_boxes::all(rows)));
    pack(all.await?.map_err(Unavailable::Disk)?)
}

async fn readers(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    pack(handle.with_replica(|replica| replica.readers()).await?)
}

async fn annulled(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    pack(handle.with_replica(|replica| replica.leaving().annulled_rulings().clone()).await?)
}

async fn extent(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    if handle.claims().role != Role::Shelter {
        return Err(Problem::new(StatusCode::FORBIDDEN, "not_a_shelter", "only a shelter can write an archive"));
    }
    let advice =
        "a repair has left gaps in this shelter's log: write the archive at another, or after a vehicle has passed";
    let (through, revocations) =
        handle.with_replica(|replica| (replica.leaving().through(), replica.leaving().revocations())).await?;
    let through = through.ok_or(Problem::new(StatusCode::CONFLICT, "catching_up", advice))?;
    let (fleet, shelter) = (handle.fleet(), handle.claims().name.clone());
    pack(Extent { fleet: fleet.name.clone(), root: fleet.root, shelter, through, revocations })
}

async fn send_for(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let records: Vec<RecordId> = unpack(&body)?;
    pack(handle.with_replica(move |replica| replica.send_for_texts(&records)).await?)
}

async fn standing(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let certificate: Certificate = unpack(&body)?;
    pack(handle.with_replica(move |replica| replica.standing_of(&certificate)).await?)
}

async fn load_desk(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    pack(handle.desk(DeskBackup::make).await?.map_err(Unavailable::Disk)?)
}

async fn unload_desk(State(handle): State<Handle>, body: Bytes) -> Outcome {
    let backup: DeskBackup = unpack(&body)?;
    let (accounts, restoring) = (handle.accounts().await, handle.clone());
    // A client that hangs up must not leave the vault behind the accounts.
    let restore = tokio::spawn(async move {
        accounts.reconcile().await?;
        let added = restoring.desk(move |rows| backup.restore(rows)).await?.map_err(Unavailable::Disk)?;
        accounts.reconcile().await.map(|()| added)
    });
    let added = restore.await.map_err(|_| Unavailable::Stopped)?.map_err(|error| match error {
        AccountsError::Store(error) => error.into(),
        AccountsError::Vault(error) => Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error),
    })?;
    // This starts the standing searches. Nobody listens on a device that has no desk.
    let _ = handle.changes.send(Changes::DeskRestored);
    pack(added)
}

//! The routes that `floodline devices`, `revoke`, `reinstate` and `invite --end` use. They are not a stable interface,
//! so they are left out of the OpenAPI description.

use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use floodline_api::{DeviceId, Edit, RecordId, Refusal, Session};
use floodline_record::Timestamp;
use floodline_replica::{Annulment, Undoing};
use serde::Serialize;

use super::reply::{Outcome, Problem};
use super::request::{Body, IgnoredBody};
use crate::Handle;

pub fn routes() -> Router<Handle> {
    Router::new()
        .route("/devices", post(devices))
        .route("/end-invitation", post(end_invitation))
        .route("/rulings", post(rulings))
        .route("/readmit", post(readmit))
        .route("/annul", post(annul))
        .route("/overwritten", post(overwritten))
        .route("/put-back", post(put_back))
}

fn reply(result: Result<impl Serialize, Refusal>) -> Outcome {
    let value = result.map_err(|refusal| Problem::refused(&refusal, Session::default()))?;
    Ok(Json(serde_json::json!({ "result": value })).into_response())
}

async fn devices(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    reply(Ok(handle.devices().await?))
}

async fn end_invitation(State(handle): State<Handle>, Body(code): Body<String>) -> Outcome {
    let is_known = code.parse().is_ok_and(|code| handle.end_invitation(code));
    let advice = "this shelter has not given out that code since it was started: check how it is typed";
    reply(if is_known { Ok(()) } else { Err(Refusal::Invalid(advice.into())) })
}

async fn rulings(State(handle): State<Handle>, _: IgnoredBody) -> Outcome {
    reply(Ok(handle.with_replica(|replica| replica.rulings()).await?))
}

async fn readmit(State(handle): State<Handle>, Body(device): Body<DeviceId>) -> Outcome {
    reply(handle.with_replica(move |replica| replica.readmit_known(device)).await?)
}

async fn annul(State(handle): State<Handle>, Body(annulment): Body<Annulment>) -> Outcome {
    reply(handle.with_replica(move |replica| replica.annul(&annulment)).await?)
}

/// The device serves others between the steps.
async fn overwritten(State(handle): State<Handle>, Body((device, since)): Body<(DeviceId, i64)>) -> Outcome {
    let (mut search, mut has_more) = (Undoing::new(device, Timestamp(since)), true);
    while has_more {
        (has_more, search) = handle.with_replica(move |replica| (replica.go_on_undoing(&mut search), search)).await?;
    }
    reply(Ok(search.undone))
}

async fn put_back(State(handle): State<Handle>, Body(body): Body<(RecordId, Edit, String, Option<i64>)>) -> Outcome {
    let (record, edit, field, sum) = body;
    reply(handle.with_replica(move |replica| replica.put_back(record, edit, &field, sum)).await?)
}

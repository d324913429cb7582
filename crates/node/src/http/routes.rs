//! One route for each request, and their OpenAPI description.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Router};
use floodline_api::schema::{Entries, Entry, Id, KindName};
use floodline_api::{
    ChangedRecords, Confirm, Create, DeviceId, Edit, EntryId, Erase, Erasure, ErasureId, ErasureRuling, Erasures,
    Follow, Found, Kind, Links, List, Listing, Locate, Marks, Overview, Permission, Reading, RecordId, Request, Search,
    Status, Stranded, Undo, UpdateId, Written,
};
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::reply::{Answer, Done, Outcome, Problem, StageNow, answer};
use super::request::{Body, Client, IgnoredBody, Path, Query};
use crate::{Bearer, Handle, Invitation, InviteError};

pub fn v1() -> Router<Handle> {
    let lost_way = |status| async move { Problem::new(status, "no_such_route", "no such route: see /openapi.json") };
    Router::new()
        .route("/records", post(create).get(list))
        .route("/records/{id}", get(read).patch(edit))
        .route("/records/{id}/fetch", post(fetch))
        .route("/records/{id}/release", post(release))
        .route("/changes", post(changes))
        .route("/key", get(super::keys::key))
        .route("/search", post(search))
        .route("/links", post(links))
        .route("/marks", get(marks))
        .route("/marks/accept", post(accept_marks))
        .route("/updates/{id}/stage", get(stage))
        .route("/stranded", get(stranded))
        .route("/held-back", get(held_back))
        .route("/carry-on", post(carry_on))
        .route("/devices/{number}/lost", post(lost))
        .route("/devices/{number}/revoke", post(revoke))
        .route("/erasures", get(erasures).post(erase))
        .route("/erasures/{id}/undo", post(undo_erasure))
        .route("/erasures/{id}/confirm", post(confirm_erasure))
        .route("/invitations", post(invite))
        .route("/status", get(status))
        .route("/overview", get(overview))
        .route("/positions", post(locate))
        .nest("/roll", super::roll::routes())
        .nest("/freight", super::freight::routes())
        .method_not_allowed_fallback(move || lost_way(StatusCode::METHOD_NOT_ALLOWED))
        .fallback(move || lost_way(StatusCode::NOT_FOUND))
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Floodline", description = "One device's view of the valley's records."),
    paths(create, list, changes, read, edit, fetch, release, super::keys::key, search, links, marks, accept_marks, stage, stranded, held_back, carry_on, lost, revoke, erasures, erase, undo_erasure, confirm_erasure, invite, status, overview, locate),
    components(schemas(Problem, Id, Entry, KindName)),
    security(("token" = []))
)]
pub struct Description;

/// Make a record
///
/// The answer comes once the write is synced to this device's disk.
#[utoipa::path(post, path = "/v1/records", request_body = Create, responses((status = OK, body = Answer<Written>)))]
async fn create(client: Client, Body(create): Body<Create>) -> Outcome {
    client.ask(Request::Create(create)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Page {
    /// `person`, `sighting`, `roster` or `supply`.
    #[param(value_type = KindName)]
    kind: Kind,
    /// The `next` of the page before.
    #[param(value_type = Option<Id>)]
    after: Option<RecordId>,
    /// 100 if left out. A page has from 1 to 2,000 records, and any other limit is taken as the nearer of those.
    limit: Option<u32>,
}

/// List the records of one kind
#[utoipa::path(get, path = "/v1/records", params(Page), responses((status = OK, body = Answer<Listing>)))]
async fn list(client: Client, Query(Page { kind, after, limit }): Query<Page>) -> Outcome {
    client.ask(Request::List(List { kind, after, limit: limit.unwrap_or(100), window: None, camp: None })).await
}

/// At a shelter: follow the changes to its records
///
/// A POST, because a cursor grows with the fleet, and may not fit in a URL. It changes nothing.
#[utoipa::path(post, path = "/v1/changes", request_body = Follow, responses((status = OK, body = Answer<ChangedRecords>)))]
async fn changes(client: Client, Body(follow): Body<Follow>) -> Outcome {
    client.ask(Request::Changes(follow)).await
}

/// Read a record
///
/// It is whole, partial or unavailable here. The last says nothing of whether it exists, and so is not a 404.
#[utoipa::path(get, path = "/v1/records/{id}", params(("id" = Id, Path)), responses((status = OK, body = Answer<Reading>)))]
async fn read(client: Client, Path(id): Path<RecordId>) -> Outcome {
    client.ask(Request::Read(id)).await
}

/// Set, unset or add to some fields of a record
#[utoipa::path(
    patch, path = "/v1/records/{id}", params(("id" = Id, Path)), request_body = Edit,
    responses((status = OK, body = Answer<Written>))
)]
async fn edit(client: Client, Path(id): Path<RecordId>, Body(edit): Body<Edit>) -> Outcome {
    client.ask(Request::Edit(id, edit)).await
}

/// Read a record, and send for whatever is missing
#[utoipa::path(post, path = "/v1/records/{id}/fetch", params(("id" = Id, Path)), responses((status = OK, body = Answer<Reading>)))]
async fn fetch(client: Client, Path(id): Path<RecordId>, _: IgnoredBody) -> Outcome {
    client.ask(Request::Fetch(id)).await
}

/// Stop keeping a record that this device wrote, once it is safe elsewhere
#[utoipa::path(post, path = "/v1/records/{id}/release", params(("id" = Id, Path)), responses((status = OK, body = Answer<Done>)))]
async fn release(client: Client, Path(id): Path<RecordId>, _: IgnoredBody) -> Outcome {
    client.ask(Request::Release(id)).await
}

/// Find people by name
///
/// A POST, so that names stay out of URLs and the logs that keep them.
#[utoipa::path(post, path = "/v1/search", request_body = Search, responses((status = OK, body = Answer<Found>)))]
async fn search(client: Client, Body(search): Body<Search>) -> Outcome {
    client.ask(Request::Search(search)).await
}

/// Find what some entries are linked to
///
/// An entry is a record's id, or `ROSTER.GUEST`. This finds the sightings that are `about` a report, under any name.
#[utoipa::path(post, path = "/v1/links", request_body = inline(Entries), responses((status = OK, body = Answer<Links>)))]
async fn links(client: Client, Body(entries): Body<Vec<EntryId>>) -> Outcome {
    client.ask(Request::Links(entries)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Known {
    /// The `version` of an earlier reply.
    known: Option<u32>,
}

/// List the entries that "do not disclose" may cover
#[utoipa::path(get, path = "/v1/marks", params(Known), responses((status = OK, body = Answer<Marks>)))]
async fn marks(client: Client, Query(Known { known }): Query<Known>) -> Outcome {
    client.ask(Request::Marks { known }).await
}

/// Stop doubting this device's marks, after a repair, a drive taken in part, or skipped news
///
/// Its kiosk, printed lists and exports may then show somebody whose mark it lacks.
#[utoipa::path(post, path = "/v1/marks/accept", responses((status = OK, body = Answer<Done>)))]
async fn accept_marks(client: Client, _: IgnoredBody) -> Outcome {
    client.ask(Request::AcceptMarks).await
}

/// Ask how safe one of this device's writes is
#[utoipa::path(get, path = "/v1/updates/{id}/stage", params(("id" = Id, Path)), responses((status = OK, body = Answer<StageNow>)))]
async fn stage(client: Client, Path(id): Path<UpdateId>) -> Outcome {
    client.ask(Request::Stage(id)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Start {
    /// The `next` of the page before.
    #[param(format = "uint64", maximum = 18_446_744_073_709_551_615_u64)]
    from: Option<u64>,
}

/// List this device's writes that follow one lost to disk damage
///
/// No device shows them unless the lost write turns up. Each comes with all that is needed to write it again.
#[utoipa::path(get, path = "/v1/stranded", params(Start), responses((status = OK, body = Answer<Stranded>)))]
async fn stranded(client: Client, Query(Start { from }): Query<Start>) -> Outcome {
    client.ask(Request::Stranded { from: from.unwrap_or_default() }).await
}

/// At a shelter: list the writes that it holds back, because something that they depend on has not arrived
///
/// Each comes with all that is needed to write it again, if a person rules that what it waits for is gone.
#[utoipa::path(get, path = "/v1/held-back", params(Start), responses((status = OK, body = Answer<Stranded>)))]
async fn held_back(client: Client, Query(Start { from }): Query<Start>) -> Outcome {
    client.ask(Request::HeldBack { from: from.unwrap_or_default() }).await
}

/// Go on without the updates that this device has shown, and that have been given up for lost
///
/// Records may then be older than it has shown them. Values and amounts that only it still has are written again.
#[utoipa::path(post, path = "/v1/carry-on", responses((status = OK, body = Answer<Done>)))]
async fn carry_on(client: Client, _: IgnoredBody) -> Outcome {
    client.ask(Request::CarryOn).await
}

/// At a shelter: declare a device gone for good, so that its copies are made again
#[utoipa::path(post, path = "/v1/devices/{number}/lost", params(("number" = u32, Path, minimum = 1)), responses((status = OK, body = Answer<Done>)))]
async fn lost(client: Client, Path(number): Path<u32>, _: IgnoredBody) -> Outcome {
    client.ask(Request::DeclareLost(DeviceId(number))).await
}

/// At a shelter: declare a device lost, and have every device refuse its links and receipts
#[utoipa::path(post, path = "/v1/devices/{number}/revoke", params(("number" = u32, Path, minimum = 1)), responses((status = OK, body = Answer<Done>)))]
async fn revoke(client: Client, Path(number): Path<u32>, _: IgnoredBody) -> Outcome {
    client.ask(Request::Revoke(DeviceId(number))).await
}

/// List the erasures that this device has heard of
#[utoipa::path(get, path = "/v1/erasures", responses((status = OK, body = Answer<Erasures>)))]
async fn erasures(client: Client) -> Outcome {
    client.ask(Request::Erasures).await
}

/// At a shelter: erase a person's entries
///
/// Every device that hears of it hides them. Nothing is destroyed until it is confirmed. Repeating it changes nothing.
#[utoipa::path(post, path = "/v1/erasures", request_body = Erase, responses((status = OK, body = Answer<Erasure>)))]
async fn erase(client: Client, Body(erase): Body<Erase>) -> Outcome {
    client.ask(Request::Erasure(ErasureRuling::Order(erase))).await
}

/// At a shelter: undo an erasure that is not final
#[utoipa::path(
    post, path = "/v1/erasures/{id}/undo", params(("id" = String, Path, pattern = "^[0-9a-fA-F]{16}$")),
    request_body = Undo, responses((status = OK, body = Answer<Erasure>))
)]
async fn undo_erasure(client: Client, Path(id): Path<ErasureId>, Body(undo): Body<Undo>) -> Outcome {
    client.ask(Request::Erasure(ErasureRuling::Undo(id, undo))).await
}

/// At a shelter of another camp, or with the fleet's key: confirm an erasure, so that it becomes final
#[utoipa::path(
    post, path = "/v1/erasures/{id}/confirm", params(("id" = String, Path, pattern = "^[0-9a-fA-F]{16}$")),
    request_body = Confirm, responses((status = OK, body = Answer<Erasure>))
)]
async fn confirm_erasure(client: Client, Path(id): Path<ErasureId>, Body(confirm): Body<Confirm>) -> Outcome {
    client.ask(Request::Erasure(ErasureRuling::Confirm(id, confirm))).await
}

#[derive(Deserialize, ToSchema)]
struct Invite {
    /// How long the code lasts.
    #[schema(minimum = 1, maximum = 3600)]
    seconds: u64,
    /// How many devices it admits. The default is 1.
    #[schema(minimum = 1, maximum = 1000)]
    devices: Option<u32>,
}

/// At a shelter that has been delegated: get a code with which volunteers' handhelds can join the fleet
#[utoipa::path(post, path = "/v1/invitations", request_body = Invite, responses((status = OK, body = Answer<Invitation>)))]
async fn invite(State(handle): State<Handle>, client: Client, Body(invite): Body<Invite>) -> Outcome {
    let (_, session) = client.reply(Request::Status).await?;
    handle
        .invite(Duration::from_secs(invite.seconds), invite.devices.unwrap_or(1))
        .map(|invitation| answer(invitation, session))
        .map_err(|error| match error {
            InviteError::Lifetime | InviteError::Devices => Problem::new(StatusCode::BAD_REQUEST, "invalid", error),
            _ => Problem::new(StatusCode::FORBIDDEN, "not_delegated", error),
        })
}

/// Ask what the device has heard of the camps, and of the vehicles that pass them
#[utoipa::path(get, path = "/v1/overview", responses((status = OK, body = Answer<Overview>)))]
async fn overview(client: Client) -> Outcome {
    client.ask(Request::Overview).await
}

/// At a shelter: set or correct a camp's position
#[utoipa::path(post, path = "/v1/positions", request_body = Locate, responses((status = OK, body = Answer<Done>)))]
async fn locate(client: Client, Body(locate): Body<Locate>) -> Outcome {
    client.ask(Request::Locate(locate)).await
}

/// Ask how the device is doing
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Answer<Status>)))]
async fn status(admitted: Option<Extension<(Bearer, Permission)>>, client: Client) -> Outcome {
    client.ask_status(admitted.is_none_or(|Extension((bearer, _))| bearer.scope.allows(Permission::Read))).await
}

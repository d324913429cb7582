//! The pages and their routes. `floodline_node::permission_for` says who may reach each.

mod access_log;
mod banner;
mod browsers;
mod case;
mod coverage;
mod describe;
mod dispute;
mod downloads;
mod driver;
mod editing;
mod erasures;
mod exchange;
mod find;
mod fleet;
mod form;
mod frame;
mod icons;
mod kiosk;
mod list;
mod locked;
mod marks;
mod missing;
mod others;
pub mod outside;
pub mod overview;
mod pairing;
mod parts;
mod password;
mod person;
mod photos;
mod poster;
mod qr;
mod question;
mod reasons;
mod record;
mod recount;
mod resent;
mod rosters;
mod screened;
mod sent;
mod sign_in;
mod slip;
mod staff;
mod status;
pub mod supplies;
mod tray;
mod unread;
mod visitors;
mod waiting;
mod whereabouts;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::{get, post};

pub use self::locked::locked_pages;
use crate::problem::Problem;
use crate::visit::shelters_only;

/// The most that somebody who has not signed in can make the device hold, for each connection.
const MAX_PUBLIC_FORM_BYTES: usize = 16 << 10;

pub fn routes() -> Router {
    let for_a_shelters_staff = Router::new()
        .route(frame::TRAY, get(tray::page))
        .route("/tray/poster", get(poster::page))
        .route("/tray/{ticket}/accept", post(tray::accept))
        .route("/tray/{ticket}/discard", post(tray::discard))
        .route("/tray/{ticket}/drop", post(tray::drop_card))
        .route("/tray/{ticket}/discard-all", post(tray::discard_all))
        .route("/staff/browsers", get(browsers::page).post(browsers::begin_pairing))
        .route("/staff/browsers/end", post(browsers::end_pairing))
        .route("/staff/browsers/{browser}/sign-out", post(browsers::sign_out))
        .merge(fleet::routes())
        .merge(erasures::routes())
        .route_layer(from_fn(shelters_only));
    let for_a_shelters_public = Router::new()
        .route(visitors::ADDRESS, get(visitors::show).post(visitors::submit))
        .route(downloads::ADDRESS, get(downloads::page))
        .route("/pair", get(pairing::form).post(pairing::submit))
        .route("/get/{name}", get(downloads::file))
        .route_layer(from_fn(shelters_only));
    let for_staff = Router::new()
        .route("/news", get(frame::news))
        .route("/more", get(frame::more))
        .route("/ask-a-shelter", post(find::send_out))
        .route("/report", get(person::report_form).post(person::report))
        .route("/sighting", get(person::sighting_form).post(person::sighting))
        .route("/records/{entry}", get(record::page))
        .route("/records/{entry}/edit", get(editing::form).post(editing::save))
        .route("/records/{entry}/fetch", post(record::fetch))
        .route("/records/{entry}/resolve", post(dispute::resolve))
        .route("/records/{entry}/link", post(marks::link))
        .route("/records/{entry}/withhold", post(marks::withhold))
        .route("/records/{entry}/reunite", post(marks::reunite))
        .route("/records/{entry}/undo-reunion", post(marks::undo_reunion))
        .route("/records/{entry}/check-out", post(rosters::check_out))
        .route("/records/{entry}/photo", get(photos::serve))
        .route("/records/{entry}/history", get(case::history_page))
        .route("/records/{entry}/message", post(case::send))
        .route("/records/{entry}/read", post(case::mark_read))
        .route("/messages", get(case::inbox))
        .route("/describe", get(describe::page).post(describe::submit))
        .route("/cautions", post(marks::cautions))
        .route("/waiting", get(waiting::page).post(waiting::start))
        .route("/waiting/{watch}/decide", post(waiting::decide))
        .route("/waiting/{watch}/reconsider", post(waiting::reconsider))
        .route("/waiting/{watch}/noted", post(waiting::note_ending))
        .route("/waiting/{watch}/resume", post(waiting::resume))
        .route("/waiting/{watch}/print", get(slip::page))
        .route("/waiting/{watch}/stop", post(waiting::stop))
        .route("/missing", get(missing::page).post(missing::filter))
        .route("/missing/print", get(missing::print))
        .route("/rosters", get(rosters::all).post(rosters::create))
        .route("/rosters/{roster}", get(rosters::page).post(rosters::check_in))
        .route("/rosters/{roster}/print", get(rosters::print))
        .route("/rosters/{roster}/edit", get(recount::form).post(recount::save))
        .route("/supplies/{supply}/edit", get(recount::form).post(recount::save))
        .route("/supplies", get(supplies::page).post(supplies::create))
        .route("/supplies/{supply}", post(supplies::count))
        .route("/exchange", get(exchange::page))
        .route("/exchange/progress", get(exchange::progress))
        .route("/exchange/exported", get(exchange::exported))
        .route("/exchange/{subject}", get(exchange::export).post(exchange::import))
        .route(unread::ADDRESS, get(unread::page).post(unread::submit))
        .route("/unread/imports", get(unread::list))
        .route("/unread/imports/{import}", post(unread::clear))
        .route("/sent", get(sent::page))
        .route("/status", get(status::page))
        .route("/status/new-session", post(status::new_session))
        .route("/status/carry-on", post(status::carry_on))
        .route("/status/accept-marks", post(status::accept_marks))
        .route("/staff", get(staff::page).post(staff::add))
        .route("/staff/protect", post(staff::protect))
        .route("/staff/role", post(staff::set_role))
        .route("/staff/log", get(access_log::page))
        .route("/staff/log.csv", get(access_log::export))
        .route("/password", get(password::form).post(password::change))
        .route("/staff/remove", post(staff::remove))
        .merge(overview::routes())
        .merge(for_a_shelters_staff);
    Router::new()
        .route("/", get(driver::or_find).post(find::submit))
        .route("/sign-in", get(sign_in::form).post(sign_in::submit))
        .route("/unlock", post(locked::unlock_again))
        .merge(for_a_shelters_public)
        .layer(DefaultBodyLimit::max(MAX_PUBLIC_FORM_BYTES))
        .route("/sign-out", post(sign_in::sign_out))
        .merge(for_staff)
        .fallback(async || Problem::no_such_page())
}

pub fn assets() -> Router {
    let files = [
        ("/desk.css", "text/css; charset=utf-8", include_str!("../../assets/desk.css")),
        ("/desk.js", "text/javascript; charset=utf-8", include_str!("../../assets/desk.js")),
        ("/desk.svg", "image/svg+xml", include_str!("../../assets/desk.svg")),
    ];
    files.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let version = format!("\"{}\"", crate::ids::fingerprint([text]));
        let serve = async move |asked: HeaderMap| {
            let is_current = asked.get(header::IF_NONE_MATCH).is_some_and(|theirs| *theirs == version);
            let headers = [(header::CONTENT_TYPE, kind), (header::CACHE_CONTROL, "no-cache"), (header::ETAG, &version)];
            if is_current {
                (StatusCode::NOT_MODIFIED, headers).into_response()
            } else {
                (headers, text).into_response()
            }
        };
        router.route(path, get(serve))
    })
}

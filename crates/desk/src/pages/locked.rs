//! The one page of a locked device, which has nothing from its store.

use std::net::SocketAddr;

use axum::extract::{ConnectInfo, DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Form, Router};
use floodline_api::Protection;
use floodline_node::{Credential, FolderError, FolderKey, Keyring};
use maud::{DOCTYPE, html};

use super::MAX_PUBLIC_FORM_BYTES;
use super::form::Typed;
use super::sign_in::{credentials, password};
use super::visitors;
use crate::guard::{POLICY, is_from_own_page, is_local};

const CODE: &str = "code";
const ASK_AGAIN_AFTER_S: u32 = 5;

type Peer = ConnectInfo<SocketAddr>;

/// For `Setup::with_locked_pages`.
pub fn locked_pages(keyring: Keyring) -> Router {
    // The visitors' script asks with HEAD whether a shelter can take its drafts.
    let pages = Router::new().route(visitors::ADDRESS, get(visitors_page).head(show).fallback(show));
    let pages = pages.route("/unlock", post(unlock).fallback(show)).fallback(show).with_state(keyring);
    pages.layer(DefaultBodyLimit::max(MAX_PUBLIC_FORM_BYTES)).merge(super::assets())
}

fn page(keyring: &Keyring, is_local: bool, typed: &Typed, problem: Option<String>) -> Response {
    let title = if keyring.is_revoked() { say!("protection.revoked_title") } else { say!("protection.locked_title") };
    let markup = html! {
        (DOCTYPE)
        html lang=(say!("language")) dir=(say!("direction")) {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                // Nobody attends a public screen, so it has to notice the unlocking by itself.
                @if !is_local { meta http-equiv="refresh" content=(ASK_AGAIN_AFTER_S); }
                title { (title) " · " (say!("product")) }
                link rel="stylesheet" href="/desk.css";
                link rel="icon" href="/desk.svg";
            }
            body.public {
                header { a.brand href="/" { img src="/desk.svg" alt="" width="32" height="32"; (say!("product")) } }
                main #main {
                    @if let Some(problem) = problem { p.notice.danger role="alert" { (problem) } }
                    // The script of a page that has sent a form here shows this as the reason.
                    p #problem hidden { (say!("protection.was_locked")) }
                    h1 { (title) }
                    div.card.sheet {
                        @if keyring.is_revoked() {
                            p { (say!("protection.revoked")) }
                        } @else if !is_local {
                            p { (say!("protection.ask_staff")) }
                        } @else {
                            form method="post" action="/unlock" autocomplete="off" {
                                @if keyring.protection() == Some(Protection::Keystore) { p { (say!("protection.keystore_failed")) } }
                                p { (say!("protection.locked")) }
                                (credentials(typed, false))
                                button.primary { (say!("protection.unlock")) }
                            }
                        }
                    }
                    @if let Some(code) = keyring.lock_code().filter(|_| is_local) {
                        details.card.sheet open[keyring.is_revoked() || !typed.get(CODE).is_empty()] {
                            summary { (say!("protection.ask_coordinator")) }
                            form method="post" action="/unlock" autocomplete="off" {
                                p { (say!("protection.lock_code")) }
                                p { code #lock-code dir="ltr" { (code) } }
                                div.fields { label.field {
                                    span.label { (say!("protection.unlock_code")) }
                                    input name=(CODE) value=(typed.get(CODE)) dir="ltr" required;
                                } }
                                button { (say!("protection.unlock")) }
                            }
                        }
                    }
                }
            }
        }
    };
    (StatusCode::LOCKED, [(header::CONTENT_SECURITY_POLICY, POLICY), (header::CACHE_CONTROL, "no-store")], markup)
        .into_response()
}

async fn show(State(keyring): State<Keyring>, ConnectInfo(peer): Peer, headers: HeaderMap) -> Response {
    page(&keyring, is_local(peer.ip().to_canonical(), &headers), &Typed::default(), None)
}

async fn visitors_page(
    keyring: State<Keyring>,
    peer: Peer,
    Query(query): Query<Typed>,
    headers: HeaderMap,
) -> Response {
    if keyring.is_revoked() { show(keyring, peer, headers).await } else { visitors::while_locked(&query) }
}

/// The form of the locked page, sent to a device that its first click or a colleague has unlocked already.
pub async fn unlock_again(Form(typed): Form<Typed>) -> Redirect {
    if typed.get(CODE).is_empty() { Redirect::temporary("/sign-in") } else { Redirect::to("/") }
}

async fn unlock(
    State(keyring): State<Keyring>,
    ConnectInfo(peer): Peer,
    headers: HeaderMap,
    Form(typed): Form<Typed>,
) -> Response {
    if !is_local(peer.ip().to_canonical(), &headers) || !is_from_own_page(&headers) {
        return page(&keyring, false, &Typed::default(), None);
    }
    let (name, password, tried) = (typed.get("name").to_owned(), password(&typed).to_owned(), keyring.clone());
    let (has_code, key) = (!typed.get(CODE).is_empty(), FolderKey::from_unlock_code(typed.get(CODE)));
    let unlock = move || match key {
        None if has_code => Err(FolderError::NotOpened),
        None => tried.unlock(Credential::Password { name: &name, password: &password }),
        Some(key) => tried.unlock(Credential::Key(key)),
    };
    match tokio::task::spawn_blocking(unlock).await.expect("unlocking does not panic") {
        Ok(_) if has_code => Redirect::to("/").into_response(),
        Err(FolderError::NotOpened) if has_code => page(&keyring, true, &typed, Some(say!("protection.wrong_code"))),
        // The browser sends the same form there, so the password is typed once.
        Ok(_) => Redirect::temporary("/sign-in").into_response(),
        Err(FolderError::NotOpened) => page(&keyring, true, &typed, Some(say!("protection.wrong"))),
        Err(error) => page(&keyring, true, &typed, Some(say!("problem.unavailable", reason = error))),
    }
}

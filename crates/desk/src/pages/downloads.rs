//! The public page from which the camp's phones and laptops get Floodline.

use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};
use tokio_util::io::ReaderStream;

use super::frame::Page;
use super::icons::icon;
use crate::address::Path;
use crate::problem::{Outcome, Problem};
use crate::releases::{CHECKSUMS, Listed};
use crate::visit::Visitor;
use crate::words::{bytes, term};

pub const ADDRESS: &str = "/get";
/// What one download holds in memory at a time.
const CHUNK_BYTES: usize = 64 << 10;
/// In the order in which they are offered: a part of a file's name, and its wording under `platform` and `install`.
const PLATFORMS: [(&str, &str); 4] = [(".apk", ANDROID), (".exe", "windows"), (".deb", "debian"), ("linux", "linux")];
const ANDROID: &str = "android";

fn platform(file: &Listed) -> Option<(usize, &'static str)> {
    PLATFORMS.iter().position(|(part, _)| file.name.contains(part)).map(|rank| (rank, PLATFORMS[rank].1))
}

/// It must be shown wherever the app is offered.
pub fn app_warning() -> Markup {
    html! { p.notice.warning { (icon("warning")) span { (say!("get.never_run")) } } }
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let mut files = visit.desk.releases.list().await?;
    files.sort_by_key(|file| platform(file).map_or(usize::MAX, |(rank, _)| rank));
    let body = html! {
        h1 { (say!("get.title")) }
        p.lead { (say!("get.lead")) " " a href=(super::visitors::ADDRESS) { (say!("get.no_app_needed")) } }
        @for file in &files { (card(file, visit.desk.releases.open(file).await.map(|(_, length)| length))) }
        p.aside { (say!("get.checksums")) " " a href={ (ADDRESS) "/" (CHECKSUMS) } { (CHECKSUMS) } }
    };
    Ok(visit.show(Page::new("devices", say!("get.title"), body)).await)
}

fn card(file: &Listed, length: Outcome<u64>) -> Markup {
    let platform = platform(file).map(|(_, platform)| platform);
    html! {
        section.card.download {
            h2 { (platform.map_or(file.name.clone(), |platform| term("platform", platform))) }
            @if let Some(platform) = platform { p { (term("install", platform)) } }
            @if platform == Some(ANDROID) { (app_warning()) }
            @match length {
                Ok(length) => {
                    div.actions { a.button href={ (ADDRESS) "/" (file.name) } { (icon("download")) (file.name) } }
                    p.aside { (bytes(length)) " · SHA-256 " code { (file.sha256) } }
                }
                Err(problem) => p.notice.danger { (problem.advice) },
            }
        }
    }
}

pub async fn file(Extension(visit): Visitor, Path(name): Path<String>) -> Outcome<Response> {
    let files = visit.desk.releases.list().await?;
    if name == CHECKSUMS {
        return Ok(files
            .iter()
            .map(|file| format!("{}  {}\n", file.sha256, file.name))
            .collect::<String>()
            .into_response());
    }
    let listed = files.iter().find(|file| file.name == name).ok_or_else(Problem::no_such_page)?;
    let (file, length) = visit.desk.releases.open(listed).await?;
    // Android offers to install a download only if it has this type.
    let kind =
        if name.ends_with(".apk") { "application/vnd.android.package-archive" } else { "application/octet-stream" };
    let headers = [
        (header::CONTENT_TYPE, kind.into()),
        (header::CONTENT_LENGTH, length.to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{name}\"")),
    ];
    Ok((headers, Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES))).into_response())
}

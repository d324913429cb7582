//! The sheet that a shelter prints, whose QR code opens the visitors' page.

use axum::Extension;
use maud::{Markup, html};

use super::frame::Page;
use super::icons::icon;
use super::qr;
use super::visitors::{self, LANGUAGES};
use crate::visit::Visitor;

pub async fn page(Extension(visit): Visitor) -> Markup {
    let code = qr::of_page(&visit, visitors::ADDRESS);
    let body = html! {
        div.heading.screen-only {
            h1 { (say!("poster.title")) }
            @if code.is_ok() { button.primary data-print { (icon("print")) (say!("poster.print")) } }
        }
        @match code {
            Err(advice) => (advice),
            Ok(code) => div.card.poster {
                (code)
                p.wifi { (say!("poster.wifi")) }
                div.languages { @for language in &*LANGUAGES {
                    section lang=(language.code) dir=(language.direction) {
                        h2 { (language.text("poster-title")) }
                        p { (language.text("poster-steps")) }
                    }
                } }
                p.aside { (say!("poster.model_made")) }
            },
        }
    };
    visit.show(Page::new("tray", say!("poster.title"), body)).await
}

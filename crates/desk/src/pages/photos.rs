//! Showing photos to staff. A page has only their addresses, which the public cannot open.

use axum::Extension;
use axum::http::header;
use axum::response::IntoResponse;
use maud::{Markup, html};

use crate::address::{Path, address};
use crate::entry::{Entry, EntryId, Source};
use crate::photo;
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;

pub async fn serve(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<impl IntoResponse> {
    let (view, _) = Entry::open(&visit.device, &id).await?;
    Ok(([(header::CONTENT_TYPE, "image/jpeg")], photo::of(&view).ok_or_else(Problem::not_here)?))
}

pub fn photo(entry: &EntryId) -> Markup {
    html! { img.photo src={ (address(entry)) "/photo" } alt=(say!("field.photo")); }
}

/// The photos and the descriptions of two entries that may be one person, if either has any.
pub fn side_by_side(pair: [&Entry; 2]) -> Markup {
    html! {
        @if pair.iter().any(|entry| entry.appearance != Default::default()) {
            div.sides.likeness {
                @for entry in pair {
                    figure {
                        figcaption.label {
                            @match entry.source {
                                Source::Report => (say!("describe.in_report")),
                                _ => (say!("describe.as_seen")),
                            }
                        }
                        @if entry.appearance.has_photo { (photo(&entry.id)) }
                        @if entry.appearance.awaits_photo { a href=(address(&entry.id)) { (say!("describe.photo_not_here")) } }
                        p dir="auto" { (entry.appearance.looks) }
                        @if !entry.appearance.relatives.is_empty() {
                            p { (say!("field.relatives")) ": " bdi { (entry.appearance.relatives) } }
                        }
                    }
                }
            }
        }
    }
}

//! Showing photos to staff. A page has only their addresses, which the public cannot open.

use axum::Extension;
use axum::http::header;
use axum::response::IntoResponse;
use floodline_api::ValueView;
use maud::{Markup, html};

use crate::address::{Path, address};
use crate::entry::{Entry, EntryId, Source};
use crate::fields::values_here;
use crate::photo::{self, PHOTO};
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;

/// In a photo's address: the update that wrote it, where an entry has several.
const BY: &str = "by";

pub async fn serve(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<impl IntoResponse> {
    let (view, _) = Entry::open(&visit.device, &id).await?;
    let jpeg = match visit.query().get(BY).parse().ok() {
        None => photo::of(&view),
        by => values_here(&view, PHOTO).iter().find(|it| it.by == by).and_then(|it| photo::in_value(&it.value)),
    };
    Ok(([(header::CONTENT_TYPE, "image/jpeg")], jpeg.ok_or_else(Problem::not_here)?))
}

pub fn photo(entry: &EntryId) -> Markup {
    html! { img.photo src={ (address(entry)) "/photo" } alt=(say!("field.photo")); }
}

/// One side of a dispute, if it is a photo.
pub fn disputed(entry: &EntryId, field: &str, value: &ValueView) -> Option<Markup> {
    let by = value.by.filter(|_| field == PHOTO && photo::in_value(&value.value).is_some())?;
    Some(html! { img.photo src={ (address(entry)) "/photo?" (BY) "=" (by) } alt=(say!("field.photo")); })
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

//! Writing and reading the addresses of pages.

use axum::extract::FromRequestParts;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::entry::EntryId;
use crate::problem::Problem;

/// Axum's extractor, but a mistyped address gets a page.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

/// Text as one part of an address.
pub fn escaped(text: &str) -> String {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
    utf8_percent_encode(text, RESERVED).to_string()
}

/// The page of an entry.
pub fn address(entry: &EntryId) -> String {
    format!("/records/{}", escaped(&entry.to_string()))
}

//! Files that are neither text nor an `.xlsx` workbook, which are told apart only to say why they cannot be read.

use crate::Unreadable;

/// How every ZIP archive, and so every workbook, begins.
pub const ZIP: &[u8] = b"PK\x03\x04";
/// Microsoft's older container, which holds `.xls` files and also any workbook that has a password.
const COMPOUND_FILE: &[u8] = b"\xd0\xcf\x11\xe0";
const SIGNATURES: [(&[u8], &str); 7] = [
    (b"%PDF-", "PDF"),
    (b"\x1f\x8b", "gzip"),
    (b"{\\rtf", "RTF"),
    (b"<?xml", "XML"),
    (b"<html", "HTML"),
    (b"<table", "HTML"),
    (b"<!DOCTYPE", "HTML"),
];

pub fn check(file: &[u8]) -> Result<(), Unreadable> {
    let has_stream = |name: &str| {
        let name: Vec<_> = name.encode_utf16().flat_map(u16::to_le_bytes).collect();
        file.starts_with(COMPOUND_FILE) && file.chunks(128).any(|entry| entry.starts_with(&name))
    };
    match SIGNATURES.iter().find(|(signature, _)| file.starts_with(signature)) {
        Some((_, format)) => Err(Unreadable::OtherFormat(format)),
        None if has_stream("EncryptedPackage") => Err(Unreadable::Password),
        None if has_stream("Workbook") => Err(Unreadable::OtherFormat(".xls")),
        None => Ok(()),
    }
}

/// The format of a ZIP archive that has this part, if no `.xlsx` workbook has it.
pub fn format_with_part(name: &str) -> Option<&'static str> {
    match name {
        "content.xml" => Some("OpenDocument"),
        "xl/workbook.bin" => Some(".xlsb"),
        "word/document.xml" => Some("Word"),
        "index/document.iwa" => Some("Numbers"),
        _ => None,
    }
}

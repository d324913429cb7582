//! What a record is: ids, updates, merging, and the compact form in which updates travel.
//!
//! Nothing here knows of devices meeting, disks or clocks.

mod advice;
mod again;
mod claims;
mod coder;
mod columns;
mod compact;
mod compression;
mod departed;
mod device_note;
mod draft;
mod excerpt;
mod extension;
mod fields;
mod id;
mod json;
mod merge;
mod pack;
mod residue;
mod rival;
mod shape;
mod spared;
mod template;
pub mod trailing;
mod twins;
mod update;

pub use advice::Advice;
pub use again::{
    AGAIN, EditRange, LostSum, Original, Superseded, TurnedUp, add_origin, is_late_marker, late_marker, original_in,
};
pub use coder::{Coder, Costs, Digests, count_coding, pack_adaptive};
pub use compression::{Deflater, Inflater, deflate, deflate_quickly, inflate};
pub use departed::{departed_guest, departed_notes};
pub use device_note::{DEVICE_NOTE, NoteName, is_device_note};
pub use draft::{BadWrite, Draft, HEADLINE_FIELDS, MAX_AMOUNT, SHORT_OBJECT_CHARS, is_long_value};
pub use excerpt::Excerpt;
pub use extension::Extension;
pub use fields::Fields;
pub use id::{BadId, DeviceId, RecordId, Timestamp, UpdateId, Writer};
pub use json::{Inexact, check_exact};
pub use merge::{Field, Origin, Record, Slot, Value, Version, cancelled_note};
pub use pack::{MAX_PACKED, MAX_PACKED_WEIGHT, Malformed, pack, unpack, unpack_unchecked};
pub use residue::Residue;
pub use rival::Rival;
pub use spared::Spared;
pub use twins::is_note;
pub use update::{
    ALIAS, About, Action, Body, Change, Digest, GUEST, Json, Kind, MAX_FIELD_NAME_BYTES, MAX_FIELDS, MAX_WRITE_BYTES,
    Target, Update,
};

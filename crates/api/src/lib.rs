//! What clients ask of a device, and what it answers. The HTTP API, the command line, the pages and
//! the lab all speak in these types.

mod access;
mod accounts;
mod copies;
mod description;
mod entries;
mod erasures;
mod feed;
mod health;
mod keys;
mod lists;
mod overview;
mod people;
mod places;
mod reply;
mod request;
pub mod rows;
pub mod schema;
mod status;
mod time;

pub use access::*;
pub use accounts::*;
pub use copies::*;
pub use description::*;
pub use entries::*;
pub use erasures::*;
pub use feed::*;
pub use floodline_record::{
    ALIAS, BadId, DeviceId, GUEST, Kind, MAX_FIELD_NAME_BYTES, MAX_FIELDS, RecordId, SHORT_OBJECT_CHARS, UpdateId,
    check_exact, is_long_value,
};
pub use health::*;
pub use keys::*;
pub use lists::*;
pub use overview::*;
pub use people::*;
pub use places::*;
pub use reply::*;
pub use request::*;
pub use status::*;
pub use time::*;

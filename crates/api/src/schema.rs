//! How the OpenAPI description gives the types that `floodline-record` defines. They are never made.

use utoipa::openapi::schema::Schema;
use utoipa::openapi::{ArrayBuilder, ObjectBuilder, Ref, RefOr, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::MAX_LINKS_ASKED;

/// The decimal numbers from 1 to `u32::MAX`.
const POSITIVE_U32: &str = "[1-9][0-9]{0,8}|[1-3][0-9]{9}|4[01][0-9]{8}|42[0-8][0-9]{7}|429[0-3][0-9]{6}|4294[0-8][0-9]{5}|\
                            42949[0-5][0-9]{4}|429496[0-6][0-9]{3}|4294967[01][0-9]{2}|42949672[0-8][0-9]|429496729[0-5]";

fn text_with_an_id(description: &str, suffix: &str) -> RefOr<Schema> {
    let pattern = format!(r"^\+?0*(0|{POSITIVE_U32})-\+?0*[0-9a-fA-F]{{1,8}}-\+?0*({POSITIVE_U32}){suffix}$");
    let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern));
    text.description(Some(description)).examples(["12-9f3a01c4-7"]).into()
}

pub struct Id;

impl ToSchema for Id {}

impl PartialSchema for Id {
    fn schema() -> RefOr<Schema> {
        text_with_an_id(
            "The id of a record or of an update: a device's number, one run of that device, and a count.",
            "",
        )
    }
}

pub struct Entry;

impl ToSchema for Entry {}

impl PartialSchema for Entry {
    fn schema() -> RefOr<Schema> {
        text_with_an_id("A record's id, or `ROSTER.GUEST`.", r"(\.[\s\S]*)?")
    }
}

/// The entries whose links are asked for.
pub struct Entries;

impl ToSchema for Entries {}

impl PartialSchema for Entries {
    fn schema() -> RefOr<Schema> {
        ArrayBuilder::new().items(Ref::from_schema_name("Entry")).max_items(Some(MAX_LINKS_ASKED)).into()
    }
}

#[derive(ToSchema)]
#[schema(as = Kind, rename_all = "snake_case")]
pub enum KindName {
    Person,
    Sighting,
    Roster,
    Supply,
}

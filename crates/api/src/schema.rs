//! How the OpenAPI description gives the types that `floodline-record` defines. They are never made.

use utoipa::ToSchema;

/// The id of a record or of an update: a device's number, one run of that device, and a count.
#[derive(ToSchema)]
#[schema(pattern = "^[0-9]{1,10}-[0-9a-f]{1,8}-[1-9][0-9]{0,9}$", example = "12-9f3a01c4-7")]
pub struct Id(pub String);

#[derive(ToSchema)]
#[schema(as = Kind, rename_all = "snake_case")]
pub enum KindName {
    Person,
    Sighting,
    Roster,
    Supply,
}

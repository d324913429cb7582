//! The feed of changes, by which another system keeps a copy of a shelter's records.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RecordView;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Follow {
    /// The `cursor` of the page before. Without one, the feed starts at the first record.
    pub cursor: Option<String>,
    /// How many updates the page covers: 500 if left out, and otherwise the nearest number from 1 to 2,000.
    pub limit: Option<u32>,
    /// Without a `cursor`, skip all that the shelter has now. The page is then empty, and its cursor leads to later changes.
    pub from_now: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangedRecords {
    /// Each record that the page's updates changed, as it is now. Long values are `pending`. A record may come again.
    pub records: Vec<RecordView>,
    /// The records that have been erased: delete any copy. One comes again in `records` if that is undone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<crate::schema::Id>)]
    pub erased: Vec<crate::RecordId>,
    /// Store it together with the records, and send it for the next page. Any shelter of the fleet takes it.
    pub cursor: String,
    /// Further changes are already waiting.
    pub more: bool,
    /// How many positions of the log and erasures the cursor had passed that this shelter lacks, as after a restore or a
    /// repair. If this is not 0, the follower may have later versions than the shelter. Their records come again if they
    /// return, and every record comes again if they may be gone for good.
    pub rewound: u64,
}

//! The columns that KoboToolbox and ODK add to a form's own, in its main table and in those of its repeated groups.

use crate::table::RawRow;
use crate::text::words;

/// A file with one of these columns is an export from one of those tools.
const MARKERS: &str = "_id _uuid _index _parent_index _submission_time _submission__id _submission__uuid \
    submissiondate parent_key instanceid meta-instanceid meta/instanceid";
/// What they record of each submission, besides the columns that begin with an underscore.
const METADATA: &str = "start end today deviceid username submissiondate key parent_key submitterid submittername \
    attachmentspresent attachmentsexpected reviewstate edits formversion instanceid instancename meta-instanceid \
    meta-instancename meta/instanceid meta/instancename meta/rootuuid meta/deprecatedid";
/// Each of these names one row. The first that a file has is used.
const IDENTITIES: [&str; 5] = ["key", "_uuid", "meta-instanceid", "meta/instanceid", "instanceid"];
/// In the headings for the review of a submission, and the words for one that has failed it.
const REVIEW_HEADINGS: [&str; 2] = ["validationstatus", "reviewstate"];
const REJECTIONS: [&str; 2] = ["notapproved", "rejected"];

/// For a file that no form tool made, it has no columns.
#[derive(Clone, Debug, Default)]
pub struct Form {
    pub metadata: Vec<usize>,
    pub identity: Option<usize>,
    reviews: Vec<usize>,
}

impl Form {
    pub fn new(headings: &[String]) -> Self {
        let is = |at: usize, list: &str| {
            headings.get(at).is_some_and(|heading| list.split(' ').any(|known| known.eq_ignore_ascii_case(heading)))
        };
        let all = || 0..headings.len();
        let is_a_review = |at: &usize| REVIEW_HEADINGS.iter().any(|it| words(&headings[*at]).concat().contains(it));
        let reviews = all().filter(is_a_review).collect();
        if !all().any(|at| is(at, MARKERS)) {
            return Self { reviews, ..Self::default() };
        }
        // A form may have a question called "status" too. ODK's own is known by its neighbours.
        let is_odks_status = |at: usize| {
            is(at, "status") && (is(at + 1, "reviewstate") || is(at.wrapping_sub(1), "attachmentsexpected"))
        };
        let is_metadata = |&at: &usize| headings[at].starts_with('_') || is(at, METADATA) || is_odks_status(at);
        let identity = IDENTITIES.iter().find_map(|name| all().find(|&at| is(at, name)));
        Self { metadata: all().filter(is_metadata).collect(), identity, reviews }
    }

    pub fn is_rejected(&self, row: &RawRow) -> bool {
        self.reviews.iter().any(|&at| REJECTIONS.iter().any(|it| words(row.cell(at)).concat().contains(it)))
    }
}

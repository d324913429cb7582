//! Writing a status, its date, a place and its camp as one account.
//!
//! Fields merge one by one. So an edit writes again the parts of the account that it leaves alone, each with the stamp
//! of its first writing. Two edits that were made apart then meet in a dispute, and never in a mixture of the two.

use std::collections::BTreeSet;

use floodline_api::{
    ACCOUNT, CAMP, Details, Edit, KEPT, PLACE, RecordView, SEEN_AT, STATUS, Stamp, UpdateId, ValueView,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::timing::Timing;
use crate::entry::{Entry, FOLLOWS, OR, PLACE_FOLLOWS, Source};
use crate::fields::{distinct, is_disputed, seen, text};
use crate::imported::is_as_imported;
use crate::on_screen::OnScreen;

/// Written with "reunited": the `Part` that it replaced, for undoing it.
pub const BEFORE_REUNION: &str = "kept/before-reunion";
/// Written with that: what the replaced status followed.
const FOLLOWED_BEFORE_REUNION: &str = "kept/before-reunion/follows";
/// Written with that if the status was in dispute: every `Account`.
const RIVALS_BEFORE_REUNION: &str = "kept/before-reunion/rivals";
/// Written with a status that is no news: the stamp of its first writing.
const KEPT_STATUS: &str = "kept/status";

/// Whether a field holds a part of an account.
pub fn is_account_field(field: &str) -> bool {
    ACCOUNT.contains(&field)
}

/// The updates behind a record's accounts, and behind the notes that go with them.
pub fn account_writers(view: &RecordView) -> OnScreen {
    OnScreen::new(view, seen(view, |field| is_account_field(field) || field == FOLLOWS || field.starts_with(KEPT)))
}

fn detail_of(field: &str) -> &'static str {
    if field == STATUS { SEEN_AT } else { CAMP }
}

fn touches(edit: &Edit, field: &str) -> bool {
    edit.set.contains_key(field) || edit.unset.iter().any(|it| it == field)
}

/// A status with its date, or a place with its camp.
#[derive(Clone, Serialize, Deserialize)]
struct Part {
    value: Value,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
    first: Stamp,
}

impl Part {
    fn of(view: &RecordView, field: &str, value: &ValueView) -> Option<Self> {
        let detail = match field {
            STATUS => date_of(view, value),
            _ => view.details(CAMP, PLACE).of(value).next().map(|_| value.camp.clone().unwrap_or_default()),
        };
        let first = view.stamp(field, value).filter(|_| !value.removed)?;
        Some(Self { value: value.value.clone(), detail, first })
    }

    /// Writes it again, so that it is no newer than it was. A detail that the edit has already is a correction.
    fn keep(&self, field: &str, edit: &mut Edit) {
        edit.set.insert(field.into(), self.value.clone());
        edit.set.insert(format!("{KEPT}{field}"), json!(self.first));
        if let Some(detail) = self.detail.clone().filter(|_| !touches(edit, detail_of(field))) {
            edit.set.insert(detail_of(field).into(), detail.into());
        }
    }
}

/// A status, its date, a place and its camp, as one value.
#[derive(Clone, Serialize, Deserialize)]
struct Account {
    status: Option<Part>,
    place: Option<Part>,
    follows: Vec<String>,
}

impl Account {
    fn of(view: &RecordView, side: &Side) -> Self {
        let status = side.status.and_then(|status| Part::of(view, STATUS, status));
        Self {
            follows: status.as_ref().map(|part| Timing::of(view, side.status, part.first).follows).unwrap_or_default(),
            status,
            place: side.place.and_then(|place| Part::of(view, PLACE, place)),
        }
    }

    /// The edit that writes all of it again, as old as it was.
    fn keeping(&self) -> Edit {
        let mut edit = Edit::default();
        for (field, part) in [(STATUS, &self.status), (PLACE, &self.place)] {
            part.iter().for_each(|part| part.keep(field, &mut edit));
        }
        edit.set.extend(self.status.as_ref().map(|_| (FOLLOWS.into(), json!(self.follows))));
        edit
    }
}

/// The date of one status, as it was written. Several are joined, which leaves the order open.
pub fn date_of(view: &RecordView, status: &ValueView) -> Option<String> {
    date_among(&view.details(SEEN_AT, STATUS), status)
}

fn date_among<'a>(dates: &Details<'a>, status: &'a ValueView) -> Option<String> {
    let dates = distinct(dates.of(status).map(|date| text(&date.value)));
    (!dates.is_empty()).then(|| dates.join(OR))
}

/// Whether the record's accounts differ in their statuses, or in the dates of those.
pub fn has_rival_statuses(view: &RecordView) -> bool {
    let all = view.details(SEEN_AT, STATUS);
    let mut dates = view.values(STATUS).map(|status| date_among(&all, status));
    is_disputed(view, STATUS) || dates.next().is_some_and(|first| dates.any(|date| date != first))
}

/// Whether clients that write one field at a time wrote these two without knowing of each other. A desk writes its
/// status with `FOLLOWS` or `KEPT_STATUS`, and with the place if that goes with it. An import's place follows its own rules.
fn is_apart(view: &RecordView, status: &ValueView, place: &ValueView) -> bool {
    let follows_it = |note: &ValueView| {
        note.by == place.by && view.stamp(STATUS, status).is_some_and(|it| note.value[0] == it.by.to_string())
    };
    // Each of two desks that settle a dispute in the same way writes the same pair.
    let is_given_together = || {
        let statuses = || view.values(STATUS).filter(|it| it.value == status.value);
        let mut places = view.values(PLACE).filter(|it| (&it.value, &it.camp) == (&place.value, &place.camp));
        places.any(|place| statuses().any(|status| !view.are_written_apart((STATUS, status), (PLACE, place))))
    };
    view.are_written_apart((STATUS, status), (PLACE, place))
        && !is_a_desks(view, status)
        && !is_given_together()
        && !view.values(PLACE_FOLLOWS).any(follows_it)
        && !is_as_imported(view, PLACE)
}

fn is_a_desks(view: &RecordView, status: &ValueView) -> bool {
    view.values(FOLLOWS).chain(view.values(KEPT_STATUS)).any(|note| note.by == status.by)
}

/// Whether the record has a status and a place that nobody has given together.
pub fn has_a_place_apart(view: &RecordView) -> bool {
    let mut statuses = view.values(STATUS).filter(|status| !is_a_desks(view, status));
    statuses.any(|status| view.written_apart_from((STATUS, status), PLACE).any(|place| is_apart(view, status, place)))
}

/// Removes any earlier date or camp that the edit's status or place would otherwise be left with.
fn clear_details(edit: &mut Edit, is_present: impl Fn(&str) -> bool) {
    for field in [STATUS, PLACE] {
        if touches(edit, field) && !touches(edit, detail_of(field)) && is_present(detail_of(field)) {
            edit.unset.push(detail_of(field).into());
        }
    }
}

/// A date or a camp was corrected while the status or the place that it goes with is in dispute.
pub struct MustSettleFirst;

/// The account that a form showed. The form carries it, so that sending the form again makes the same edit.
#[derive(Default, Serialize, Deserialize)]
pub struct ShownAccount {
    /// Of several statuses, this joins the values.
    status: Option<Part>,
    follows: Vec<String>,
    place: Option<Part>,
    /// An imported person's place is their home, which goes with no status.
    is_home: bool,
    /// The status is an import's or a revoked device's. Writing it again would pass it off as this desk's.
    #[serde(default)]
    is_status_foreign: bool,
    /// Every account, if their statuses differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rivals: Vec<Account>,
    /// The camp of a report's place, if that is where the person is.
    present_camp: Option<String>,
    disputed: Vec<String>,
    details: Vec<String>,
}

impl ShownAccount {
    pub fn of(view: &RecordView, entry: &Entry) -> Self {
        let status = view.values(STATUS).max_by_key(|status| view.stamp(STATUS, status).map(|stamp| stamp.at));
        let part = status.and_then(|status| Part::of(view, STATUS, status));
        let named = |fields: [(&str, bool); 2]| fields.into_iter().filter(|it| it.1).map(|it| it.0.into()).collect();
        let statuses = distinct(view.values(STATUS).map(|status| text(&status.value)));
        Self {
            follows: part.as_ref().map(|part| Timing::of(view, status, part.first).follows).unwrap_or_default(),
            status: part.map(|part| Part { value: statuses.join(OR).into(), ..part }),
            place: view.values(PLACE).next().and_then(|place| Part::of(view, PLACE, place)),
            is_home: entry.source == Source::Report && is_as_imported(view, PLACE),
            is_status_foreign: is_as_imported(view, STATUS) || view.values(STATUS).any(|status| status.revoked),
            rivals: match has_rival_statuses(view) {
                true => {
                    Side::all_in(view).iter().filter(|it| !it.is_joined(view)).map(|it| Account::of(view, it)).collect()
                }
                false => Vec::new(),
            },
            present_camp: (entry.source == Source::Report && !entry.place_is_stale).then(|| entry.place.camp.clone()),
            disputed: named([
                (STATUS, has_rival_statuses(view)),
                (PLACE, is_disputed(view, PLACE) || entry.place_is_apart),
            ]),
            details: named([SEEN_AT, CAMP].map(|field| (field, view.fields.contains_key(field)))),
        }
    }

    /// Adds the rest of the account to an edit of any part of it.
    pub fn complete(&self, edit: &mut Edit) -> Result<(), MustSettleFirst> {
        if let Some(earlier) = self.status.as_ref().filter(|_| edit.set.get(STATUS).is_some_and(|it| it == "reunited"))
        {
            edit.set.insert(BEFORE_REUNION.into(), json!(earlier));
            edit.set.insert(FOLLOWED_BEFORE_REUNION.into(), json!(self.follows));
            if !self.rivals.is_empty() {
                edit.set.insert(RIVALS_BEFORE_REUNION.into(), json!(self.rivals));
            }
        }
        let is_touched = ACCOUNT.iter().any(|field| touches(edit, field));
        let is_redated = edit.set.contains_key(SEEN_AT);
        for (field, part) in [(STATUS, &self.status), (PLACE, &self.place)] {
            let is_corrected = touches(edit, detail_of(field));
            let is_disputed = self.disputed.iter().any(|it| it == field);
            match part {
                _ if touches(edit, field) => {}
                _ if is_corrected && is_disputed => return Err(MustSettleFirst),
                Some(part) if is_corrected || (is_touched && !is_disputed && !self.stands_alone(field)) => {
                    part.keep(field, edit);
                }
                _ => {}
            }
        }
        // A status with another date is other news than those who have answered it saw. Its place stays with it.
        if is_redated
            && edit.set.remove(KEPT_STATUS).is_some()
            && let Some(camp) = &self.present_camp
            && edit.set.remove(&format!("{KEPT}{PLACE}")).is_some()
        {
            edit.set.entry(CAMP.into()).or_insert_with(|| camp.clone().into());
        }
        clear_details(edit, |detail| self.details.iter().any(|it| it == detail));
        Ok(())
    }

    /// Whether a part is left alone by an edit of the other.
    fn stands_alone(&self, field: &str) -> bool {
        self.is_home || (field == STATUS && self.is_status_foreign)
    }
}

/// The edits that give a reunited report its earlier accounts back, as old as those were. Nothing if they were not noted.
/// The first edit replaces the reunion. There are others only after a dispute, and they replace nothing.
pub fn undoing_reunion(view: &RecordView) -> Option<(Edit, Vec<Edit>)> {
    let noted = |field| {
        let mut reunions = view.values(STATUS).filter(|status| status.value == "reunited");
        reunions
            .find_map(|status| view.values(field).find(|it| view.are_written_together((STATUS, status), (field, it))))
    };
    let mut accounts = match noted(RIVALS_BEFORE_REUNION) {
        Some(rivals) => Vec::<Account>::deserialize(&rivals.value).ok()?,
        None if view.pending.iter().any(|field| field == RIVALS_BEFORE_REUNION) => return None,
        None => vec![Account {
            status: Some(Part::deserialize(&noted(BEFORE_REUNION)?.value).ok()?),
            place: None,
            follows: Vec::deserialize(&noted(FOLLOWED_BEFORE_REUNION)?.value).ok()?,
        }],
    };
    accounts.sort_by_key(|account| (account.status.is_some(), account.place.is_some()));
    let mut edit = Edit { version: Some(view.version), ..accounts.pop()?.keeping() };
    clear_details(&mut edit, |detail| view.fields.contains_key(detail));
    Some((edit, accounts.iter().map(Account::keeping).collect()))
}

/// One account in a dispute. It lacks a status, or a place, if its writer gave none.
pub struct Side<'a> {
    pub status: Option<&'a ValueView>,
    pub place: Option<&'a ValueView>,
}

impl<'a> Side<'a> {
    /// Every account of a report or a sighting, unless they all agree.
    pub fn all_in(view: &'a RecordView) -> Vec<Self> {
        let has_rival_statuses = has_rival_statuses(view);
        if !has_rival_statuses && !is_disputed(view, PLACE) && !has_a_place_apart(view) {
            return Vec::new();
        }
        let values = |field| view.fields.get(field).map_or(&[][..], Vec::as_slice);
        let place_of =
            |status| values(PLACE).iter().find(|it| view.are_written_together((STATUS, status), (PLACE, it)));
        let mut sides = Vec::from_iter(values(STATUS).iter().map(|it| Self { status: Some(it), place: place_of(it) }));
        let is_alone =
            |place: &&ValueView| sides.iter().all(|side| !side.place.is_some_and(|its| std::ptr::eq(its, *place)));
        let alone = Vec::from_iter(values(PLACE).iter().filter(is_alone));
        if is_disputed(view, PLACE) {
            sides.retain(|side| has_rival_statuses || side.place.is_some());
            sides.extend(alone.into_iter().map(|place| Self { status: None, place: Some(place) }));
        } else if let Some(&place) = alone.first().filter(|_| has_a_place_apart(view)) {
            // Either may be wrong, or both may be right.
            let joined = sides.iter().map(|side| Self { status: side.status, place: Some(place) });
            sides.extend(Vec::from_iter([Self { status: None, place: Some(place) }].into_iter().chain(joined)));
        } else {
            // A place that none of them wrote is one that they all left as it was.
            sides.iter_mut().for_each(|side| side.place = side.place.or(alone.first().copied()));
        }
        let (dates, mut said) = (view.details(SEEN_AT, STATUS), BTreeSet::new());
        sides.retain(|side| {
            let status = side.status.map(|status| (status.value.to_string(), date_among(&dates, status)));
            said.insert((status, side.place.map(|place| (place.value.to_string(), &place.camp))))
        });
        sides
    }

    /// Whether the record's status is news that came with a rival place. A side with no status then contradicts it.
    pub fn has_a_status_from_a_rival(view: &RecordView) -> bool {
        let came_with_a_place = |status: &ValueView| {
            let first = view.stamp(STATUS, status).map(|stamp| stamp.by);
            first != Some(view.id) && first == status.by && view.values(PLACE).any(|place| place.by == first)
        };
        is_disputed(view, PLACE) && view.values(STATUS).any(came_with_a_place)
    }

    /// Whether it joins two accounts, for a person to confirm.
    pub fn is_joined(&self, view: &RecordView) -> bool {
        self.status.zip(self.place).is_some_and(|(status, place)| is_apart(view, status, place))
    }

    /// The edit that keeps this account, and the updates whose values it leaves though they were shown.
    pub fn keeping(&self, view: &RecordView) -> (Edit, Vec<UpdateId>) {
        let mut edit = Edit { version: Some(view.version), ..Edit::default() };
        let has_a_status = |place: &&ValueView| {
            view.values(STATUS).any(|status| view.are_written_together((STATUS, status), (PLACE, place)))
        };
        // The place of a rejected status goes with it. One that was written alone is still to be decided on.
        let (rejected, mut alone): (Vec<_>, Vec<_>) = view.values(PLACE).partition(has_a_status);
        let drops_a_place = self.place.is_none() && !rejected.is_empty();
        let drops_the_other = has_a_place_apart(view) && !is_disputed(view, PLACE);
        let drops_a_status = Self::has_a_status_from_a_rival(view);
        let place = if drops_a_place { alone.pop() } else { self.place };
        for (field, value) in [(STATUS, self.status), (PLACE, place)] {
            match value.and_then(|value| Part::of(view, field, value)) {
                Some(part) => part.keep(field, &mut edit),
                None if value.is_some()
                    || drops_the_other
                    || if field == PLACE { drops_a_place } else { drops_a_status } =>
                {
                    edit.unset.push(field.into())
                }
                None => {}
            }
        }
        clear_details(&mut edit, |detail| view.fields.contains_key(detail));
        (edit, alone.iter().filter(|_| drops_a_place).filter_map(|place| place.by).collect())
    }
}

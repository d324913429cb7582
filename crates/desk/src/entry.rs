//! An entry is what one record says of one person: a report, a sighting, or a guest on a roster.
//!
//! The desk's marks on an entry are ordinary fields. `docs/desk.md` lists them.

use std::collections::BTreeMap;

use floodline_api::{
    ALIAS, DeviceId, GUEST, Hit, Kind, LEFT_AS, LeftAs, MESSAGE, Place, RecordId, RecordView, Stamp, Ties, UpdateId,
    ValueView, WITHHELD_AS,
};
pub use floodline_api::{DATED, EntryId, KEPT, Link, SAME, SINCE, SOURCE_DATE, Verdict, WITHHELD};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::age::Age;
use crate::appearance::{Appearance, is_unaccompanied};
use crate::cases::history::author;
use crate::exchange::TwinGuest;
use crate::fields::{distinct, is_disputed, says_where, text};
use crate::imported::{
    AS_FILED, BORN, FOREIGN_REST, FOREIGN_SEEN, Imported, as_last_imported, has_copied_expiry, imports_of,
    is_from_a_superseded_import, was_created_from_pfif,
};
use crate::news::{BEFORE_REUNION, Clock, Timing, guests_timing, has_a_place_apart, has_rival_statuses, last_listed};
use crate::presence::{PRESENCE_NOTES, mentions_a_death, noted_statuses};
use crate::seen::{CLOCKS_AGREE_WITHIN_S, Seen};
use crate::unread::{Unread, Wait};

/// The field that says that a record came from the public: `self` for "I am safe", and otherwise `visitor`.
pub const TOLD_BY: &str = "told_by";
/// The time, in RFC 3339, after which a record is hidden.
pub const EXPIRES: &str = "expires";
/// Written with a status: the labels of the accounts that its writer had been shown, and that it is later than.
pub const FOLLOWS: &str = "follows";
/// In `FOLLOWS`, it says that the list has every concurrent status that was shown. An earlier release listed one for each entry.
pub const EVERY_STATUS: &str = "*";
/// Written with a place: the label of the status that its writer had been shown.
pub const PLACE_FOLLOWS: &str = "follows/place";
/// A guest's mark, written with a check-out that a sheet has made, so that it does so only once. It is the latest time at
/// which they can have left, or `true` if the sheet gave no date.
pub const LEFT_BY: &str = "imported/left";
/// A guest's mark, and a supply's field: what a spreadsheet had in its other columns.
pub const NOTES: &str = "notes";

/// The status of an entry whose concurrent statuses differ.
pub const DISPUTED: &str = "disputed";
/// Joins the accounts in one status that was imported from a dispute.
pub const OR: &str = " or ";
pub const CHECKED_OUT: &str = "checked_out";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Report,
    Sighting,
    Guest,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub id: EntryId,
    pub source: Source,
    pub name: String,
    /// Every concurrent name, and then any other names that the person goes by.
    pub names: Vec<String>,
    /// How many of those are concurrent names. There are several only in a dispute.
    pub rival_names: usize,
    /// Every concurrent status, once each. A guest's is `sheltered` or `checked_out`.
    pub statuses: Vec<String>,
    /// The first of its `places`, or an empty one.
    pub place: Place,
    /// Every concurrent place, once each.
    pub places: Vec<Place>,
    /// A report's status has changed since its place was written. So the place is where the person went missing, and
    /// must not be given as where they are.
    pub place_is_stale: bool,
    /// Its place and its status are two accounts, whose writers did not know of each other. The place is then stale too.
    pub place_is_apart: bool,
    /// For each standing change of its place or its camp: the device on whose pages it was made, if on any.
    pub moved_on: Vec<Option<DeviceId>>,
    /// Its place or its camp is long, and is not in this view of its record.
    pub awaits_place: bool,
    /// The lowest, where there is a range or a disagreement, so that a child is never taken for an adult.
    pub age: Option<u32>,
    pub ages: Age,
    /// The date of birth, if it gives an age.
    born: Option<String>,
    /// The age as it was written, unless it is disputed.
    pub written_age: String,
    pub appearance: Appearance,
    pub is_unaccompanied: bool,
    /// Empty if it is not known, or is disputed.
    pub sex: String,
    /// When the person was `seen`, or else when the status was written. Correcting anything else does not change it.
    pub at: i64,
    /// When the status was seen, if its writer has said.
    pub seen: Option<Seen>,
    /// What `FOREIGN_SEEN` says of its status.
    foreign_seen: Option<Seen>,
    /// One for each concurrent status, and at least one.
    pub timings: Vec<Timing>,
    /// When a guest was checked out. `at` stays the time of the check-in, since a roster is often tidied long after.
    pub left: Option<Stamp>,
    /// The seconds by which the clock that stamped the check-out, or `may_have_left`, may have been out.
    pub left_doubt_s: i64,
    /// When the latest dated row of a sheet listed a guest who is still on the roster.
    pub last_listed: Option<i64>,
    /// The time of `left` is from a sheet, and may be long before the check-out was written.
    pub is_left_backdated: bool,
    /// A guest was checked out while somebody else changed their details, and nobody has said which is right.
    pub may_have_left: Option<Stamp>,
    /// A guest was checked out by an earlier release, and this copy of the roster no longer has their age.
    pub has_lost_age: bool,
    /// A guest's status from a sheet is not in this view of the roster, or mentions a death.
    pub may_have_bad_news: bool,
    /// The imported text about it that nobody has cleared.
    pub wait: Wait,
    /// How other entries refer to this one's present status, in what they `follow`.
    pub label: String,
    /// It says only that a family has no news yet: a report as it was filed, here or in another system.
    pub is_as_filed: bool,
    pub about: Option<RecordId>,
    /// Only edits of its record are here, such as a verdict that this device has given.
    pub lacks_create: bool,
    pub disputed: bool,
    pub expired: bool,
    /// It would have expired, but for a revocation. Either staff or a thief set the date, so only staff are shown it.
    pub has_revoked_expiry: bool,
    /// The next time at which it may expire.
    pub expires: Option<i64>,
    /// Some of it was written on a device that has been revoked.
    pub revoked: bool,
    /// The updates behind its mark of "do not disclose", if that is in force.
    pub mark: Option<Vec<UpdateId>>,
    /// Its age and sex are as they were first logged, or as a shelter has corrected them.
    pub has_trusted_traits: bool,
    /// It was made from a card in the tray.
    pub is_from_a_visitor: bool,
    pub links: BTreeMap<EntryId, Link>,
    /// How a guest stands to the other copies of their row. Only a `Graph` fills it in.
    pub twin: TwinGuest,
    /// A verdict or a message has been written on it.
    pub has_casework: bool,
    /// An erasure hides it. It still counts in working out people and marks, and a `Graph` gives it for nothing else.
    pub is_erased: bool,
    /// Its record has no field of it, as after a final erasure.
    pub is_stripped: bool,
    /// None of its verdicts is still on its way.
    pub has_every_verdict: bool,
    pub imported: Option<Imported>,
}

/// The update that first wrote a value.
pub fn first_writer(view: &RecordView, field: &str, value: &ValueView) -> Option<UpdateId> {
    view.stamp(field, value).map(|stamp| stamp.by)
}

/// The values of a field that this update first wrote.
pub fn written_by<'a>(view: &'a RecordView, field: &'a str, by: UpdateId) -> impl Iterator<Item = &'a ValueView> {
    view.values(field).filter(move |value| first_writer(view, field, value) == Some(by))
}

/// Whether all of a field's values are as they were first logged, or as a shelter has corrected them.
fn is_trusted(view: &RecordView, field: &str) -> bool {
    view.values(field).all(|value| value.by_shelter || first_writer(view, field, value) == Some(view.id))
}

/// The API and the command line take any text for a sex.
fn sex(written: String) -> String {
    match &*written.to_lowercase() {
        "f" | "female" => "f".into(),
        "m" | "male" => "m".into(),
        "x" | "other" => "x".into(),
        _ => written,
    }
}

fn undisputed(texts: impl Iterator<Item = String>) -> String {
    let mut all = distinct(texts);
    if all.len() == 1 { all.remove(0) } else { String::new() }
}

fn has_field_under(view: &RecordView, prefix: &str) -> bool {
    view.fields.range(prefix.to_owned()..).next().is_some_and(|(field, _)| field.starts_with(prefix))
}

impl Entry {
    /// Nothing if the record names no such person, or the entry has expired or been erased.
    pub fn new(id: EntryId, view: &RecordView, now: i64) -> Option<Self> {
        Self::even_if_expired(id, view, now).filter(|entry| !entry.expired && !entry.is_erased)
    }

    /// An expired entry is never shown, but its mark of "do not disclose" still protects its person.
    pub fn even_if_expired(id: EntryId, view: &RecordView, now: i64) -> Option<Self> {
        let expires = view.values(EXPIRES).filter_map(|date| instant(&text(&date.value))).filter(|&at| at > now).min();
        let has_revoked_expiry = is_past_expiry(view, now, true);
        let (expired, view) = (has_expired(view, now), &*as_last_imported(view));
        let source = match view.kind {
            Some(Kind::Roster) | None if id.guest.is_some() => Source::Guest,
            // Any client can write a guest into any record, and the guest would then be shown at that record's place.
            _ if id.guest.is_some() => return None,
            Some(Kind::Sighting) => Source::Sighting,
            Some(Kind::Person) | None => Source::Report,
            Some(Kind::Roster | Kind::Supply) => return None,
        };
        let (own_marks, guest) = (id.mark(""), id.guest_field());
        let marks = view.fields.range(own_marks.clone()..).take_while(|(field, _)| field.starts_with(&own_marks));
        let others = ["place"].into_iter().chain(guest.as_deref()).filter_map(|field| view.fields.get(field));
        let own_values = marks.map(|(_, values)| values).chain(others).flatten();
        let (mark, places) = (id.mark(WITHHELD), Place::all(view));
        let mut entry = Self {
            source,
            lacks_create: view.kind.is_none(),
            name: String::new(),
            names: Vec::new(),
            rival_names: 1,
            statuses: Vec::new(),
            place: places.first().cloned().unwrap_or_default(),
            place_is_stale: false,
            place_is_apart: false,
            moved_on: Vec::new(),
            awaits_place: view.pending.iter().any(|field| says_where(field)),
            age: None,
            ages: Age::Unknown,
            born: None,
            written_age: undisputed(view.values("age").map(|age| text(&age.value))),
            appearance: if guest.is_none() { Appearance::of(view) } else { Appearance::default() },
            is_unaccompanied: is_unaccompanied(view),
            sex: String::new(),
            at: view.age.at.min(now),
            seen: None,
            foreign_seen: None,
            timings: Vec::new(),
            left: guest.as_ref().and_then(|guest| view.departed.get(guest).copied()),
            left_doubt_s: 0,
            last_listed: None,
            is_left_backdated: false,
            may_have_left: None,
            has_lost_age: false,
            may_have_bad_news: false,
            wait: Unread::all_of(view, &id).iter().map(Unread::wait).max().unwrap_or_default(),
            label: id.to_string(),
            is_as_filed: false,
            about: view.about.filter(|_| guest.is_none()),
            disputed: is_disputed(view, "place") || places.len() > 1,
            expired,
            has_revoked_expiry: has_revoked_expiry && !expired,
            expires,
            revoked: own_values.into_iter().any(|value| value.revoked),
            mark: view.withheld.get(&mark).cloned().or_else(|| view.pending.contains(&mark).then(Vec::new)),
            has_trusted_traits: false,
            is_from_a_visitor: guest.is_none() && view.fields.keys().chain(&view.pending).any(|it| it == TOLD_BY),
            links: Link::all_of(&id, view),
            twin: TwinGuest::default(),
            has_casework: [MESSAGE, SAME].iter().any(|prefix| has_field_under(view, &id.mark(prefix))),
            is_erased: view.has_erased(&id),
            is_stripped: !has_field_under(view, &own_marks)
                && guest.as_ref().is_none_or(|guest| !view.has_guest(guest)),
            has_every_verdict: view.kind.is_some()
                && !view.pending.iter().any(|field| field.starts_with(&id.mark(SAME))),
            imported: if guest.is_none() { Imported::of(view) } else { None },
            places,
            id,
        };
        // What staff have found out since is not withdrawn with an entry that its source has only filed elsewhere.
        entry.expired &= !entry.imported.as_ref().is_some_and(|it| it.is_merged && it.is_corrected);
        entry.expired |= is_a_void_stay(view, &entry.id);
        match &guest {
            Some(guest) => entry.fill_in_guest(view, guest),
            None => entry.fill_in_record(view, now),
        }
        if entry.timings.is_empty() {
            entry.timings.push(Timing::new(entry.label.clone(), entry.at, Clock::Unknown));
        }
        entry.name = entry.names.first().cloned().unwrap_or_default();
        entry.age = entry.ages.lowest();
        Some(entry)
    }

    fn fill_in_guest(&mut self, view: &RecordView, guest: &str) {
        let values = || view.values(guest);
        let is_here = values().next().is_some() || view.pending.iter().any(|field| field == guest);
        self.statuses = vec![if is_here { "sheltered" } else { CHECKED_OUT }.into()];
        self.fill_in_traits(values().map(|value| &value.value));
        self.disputed |= is_disputed(view, guest);
        self.has_trusted_traits = is_trusted(view, guest);
        if !is_here {
            self.fill_in_departed(view, guest);
        }
        let removals = view.fields.get(guest).into_iter().flatten().filter(|value| value.removed);
        self.may_have_left = removals.filter_map(|it| Some(Stamp { at: it.at, by: it.by? })).min_by_key(|it| it.at);
        self.left_doubt_s = self.left.or(self.may_have_left).map_or(0, |left| view.clock_doubt_s(left.by));
        self.last_listed = last_listed(view, &self.id, None).filter(|_| is_here).map(|row| row.from);
        self.at = check_in(view, &self.id).map_or(self.at, |it| it.at);
        self.timings.extend(guests_timing(view, &self.id, self.left.map(|left| (left, self.is_left_backdated))));
        let noted = noted_statuses(view, &self.id);
        if !noted.is_empty() {
            self.disputed |= noted.len() > 1;
            self.statuses = noted;
        }
        if let Some(death) = self.timings.first().filter(|_| self.status() == "dead") {
            self.at = death.span().from;
        }
        self.may_have_bad_news = PRESENCE_NOTES.map(|note| self.id.mark(note)).iter().any(|note| {
            view.pending.contains(note) || (!is_here && view.values(note).any(|it| mentions_a_death(&text(&it.value))))
        });
        // An import has checked them in, and has yet to check them out.
        self.may_have_bad_news |= view.values(&self.id.mark(LEFT_BY)).any(|mark| values().any(|it| it.by == mark.by));
    }

    /// Whether it is of a guest who is no longer on their roster, for whatever reason.
    pub fn has_left(&self) -> bool {
        self.left.is_some() || self.says(CHECKED_OUT)
    }

    /// From each concurrent value of a guest, which may be a name alone.
    fn fill_in_traits<'a>(&mut self, guests: impl Iterator<Item = &'a Value>) {
        let guests: Vec<_> = guests.collect();
        self.names = distinct(guests.iter().map(|guest| text(guest.get("name").unwrap_or(guest))));
        self.rival_names = self.names.len().max(1);
        self.ages = Age::of(guests.iter().map(|guest| &guest["age"]));
        self.written_age = undisputed(guests.iter().map(|guest| text(&guest["age"])));
        self.sex = undisputed(guests.iter().map(|guest| sex(text(&guest["sex"]))));
    }

    /// A copy of a roster that an earlier release merged has only the `LEFT_AS` marks, and may lack those too.
    fn fill_in_departed(&mut self, view: &RecordView, guest: &str) {
        let (kept, mark) = (view.left_as.get(guest), self.id.mark(LEFT_AS));
        let counts = |note: &&ValueView| kept.is_none() || self.left.is_some_and(|left| note.at >= left.at);
        let notes = view.values(&mark).filter(counts).filter_map(|note| LeftAs::deserialize(&note.value).ok());
        let as_guests = |LeftAs { names, age, sex }| {
            let names = if names.is_empty() { vec![String::new()] } else { names };
            names.into_iter().map(move |name| json!({ "name": name, "age": age, "sex": sex }))
        };
        let noted: Vec<_> = notes.flat_map(as_guests).collect();
        let guests = kept.filter(|_| noted.is_empty()).unwrap_or(&noted);
        self.fill_in_traits(guests.iter());
        let marked_as = view.values(&self.id.mark(WITHHELD_AS)).map(|name| text(&name.value[0]));
        self.names = distinct(self.names.iter().cloned().chain(marked_as));
        if view.pending.contains(&mark) {
            self.ages = Age::Unclear;
        }
        self.has_lost_age = guests.is_empty();
        if let Some(left) = &mut self.left
            && let Some(at) = written_by(view, &self.id.mark(LEFT_BY), left.by).find_map(|date| date.value.as_i64())
            && at < left.at
        {
            (left.at, self.is_left_backdated) = (at, true);
        }
        // The roster does not say who wrote what it has kept.
        self.has_trusted_traits = false;
    }

    fn fill_in_record(&mut self, view: &RecordView, now: i64) {
        let texts = |field| view.values(field).map(|value| text(&value.value));
        let aliases = view.fields.keys().filter(|field| field.starts_with(ALIAS));
        self.names = distinct(texts("name").chain(aliases.flat_map(|field| texts(field))));
        self.rival_names = distinct(texts("name")).len().max(1);
        let plain =
            |word: &str| crate::exchange::status_called(word).map_or_else(|| word.trim().to_lowercase(), String::from);
        let accounts = |status: String| status.split(OR).map(plain).collect::<Vec<_>>();
        self.statuses = distinct(texts("status").flat_map(accounts));
        self.disputed |= self.statuses.len() > 1;
        // Any device can add an amount to an age, and the sum does not say which did.
        let has_amounts = view.values("age").any(|age| age.counted.is_some() || age.by.is_none());
        self.ages = match has_amounts || view.pending.iter().any(|field| field == "age") {
            true => Age::Unclear,
            false => Age::of(view.values("age").map(|value| &value.value)),
        };
        let (mut is_from_a_birth_date, mut born) = (false, view.value(BORN).map(text));
        if self.ages == Age::Unknown {
            // An earlier release kept a date of birth only among the fields that it had no use for.
            born = born.or_else(|| view.value(FOREIGN_REST)?.get("date_of_birth").map(text));
            self.ages = Age::born(born.as_deref().unwrap_or_default(), now);
            is_from_a_birth_date = born.is_some();
        }
        self.born = born.filter(|date| Age::born(date, now).lowest().is_some());
        // An adult's age beside a child's date of birth must not put a child on the kiosk.
        if self.may_be_a_child(now) && !self.ages.suggests_a_child() {
            self.ages = Age::Unclear;
        }
        self.sex = undisputed(texts("sex").map(sex));
        self.revoked |= view.revoked;
        self.disputed |=
            ["name", "age", "sex"].iter().any(|field| is_disputed(view, field)) || has_rival_statuses(view);
        // A handheld may have written the date, or removed the age that stood before it.
        self.has_trusted_traits = is_trusted(view, "age") && is_trusted(view, "sex") && !is_from_a_birth_date;
        self.fill_in_times(view);
        self.place_is_apart = has_a_place_apart(view);
        // In a dispute, the place that goes with "missing" is not where the person is.
        let has_a_last_seen = self.statuses.len() > 1 && self.places.len() > 1 && self.says("missing");
        self.place_is_stale |= self.place_is_apart || (self.source == Source::Report && has_a_last_seen);
        self.disputed |= self.place_is_apart;
    }

    fn fill_in_times(&mut self, view: &RecordView) {
        let stamps = |field| view.values(field).filter_map(move |value| view.stamp(field, value));
        // A status brings its place and its camp along unchanged.
        let is_alone =
            |camp: &Stamp| view.values("status").chain(view.values(BEFORE_REUNION)).all(|it| it.by != Some(camp.by));
        let moves = stamps("place").chain(stamps("camp").filter(is_alone)).filter(|change| change.by != view.id);
        self.moved_on = moves.map(|it| author(view, &self.id, Some(it.by)).map(|_| it.by.writer.device)).collect();
        let original = view.fields.values().flatten().find(|value| value.by.is_some_and(|by| view.is_create(by)));
        let original = original.map(|value| Stamp { at: value.at, by: view.id });
        let Some(Stamp { at, by }) = stamps("status").max_by_key(|stamp| stamp.at).or(original) else { return };
        let written_with_it = |field| written_by(view, field, by);
        let status = view.values("status").find(|status| view.stamp("status", status) == Some(Stamp { at, by }));
        let latest = Timing::of(view, status, Stamp { at, by });
        self.timings = Timing::all_in(view);
        if self.timings.is_empty() {
            self.timings.push(latest.clone());
        }
        (self.at, self.label) = (latest.written, latest.label.clone());
        let is_filed = match self.source {
            Source::Report => self.has_first_status(),
            _ => written_with_it(AS_FILED).next().is_some(),
        };
        self.is_as_filed = is_filed && self.status() == "missing";
        self.seen = latest.seen.filter(|_| !self.is_as_filed);
        if self.is_as_filed {
            self.timings.iter_mut().for_each(|timing| timing.seen = None);
        }
        self.foreign_seen = written_with_it(FOREIGN_SEEN).find_map(|seen| Seen::parse(&text(&seen.value)));
        self.at = self.seen.filter(|seen| seen.is_known()).map_or(self.at, |seen| seen.from);

        // A place is where the person now is only if its writer had seen this status. An earlier release did not say
        // what its writers saw, so beside its statuses there are only the clocks to go by.
        let clock_error =
            if latest.follows.iter().any(|label| label == EVERY_STATUS) { CLOCKS_AGREE_WITHIN_S } else { 0 };
        let status_writers = std::collections::BTreeSet::from_iter(stamps("status").map(|status| status.by));
        let is_stale = |place: Stamp| match written_by(view, PLACE_FOLLOWS, place.by).next() {
            // An imported person's place is their home.
            _ if self.imported.is_some() && imports_of(view).contains(&place.by) => true,
            _ if status_writers.contains(&place.by) => false,
            Some(followed) => self.labels().all(|label| followed.value[0] != *label),
            None if place.by.writer.device == by.writer.device => place.by.seq < by.seq,
            None if place.by == view.id => true,
            None => {
                let doubt = view.clock_doubt_s(by).saturating_add(view.clock_doubt_s(place.by));
                place.at <= at.saturating_add(clock_error).saturating_add(doubt)
            }
        };
        self.place_is_stale =
            self.source == Source::Report && self.status() != "missing" && stamps("place").any(is_stale);
    }

    /// It may have expired.
    pub fn of_hit(hit: &Hit, now: i64) -> Option<Self> {
        let mut entry = Self::even_if_expired(EntryId::of_field(hit.record, &hit.field), hit.summary.as_ref()?, now)?;
        // A guest with long notes travels as a body, but their name has come ahead of it.
        if entry.names.is_empty() {
            (entry.name, entry.names) = (hit.name.clone(), vec![hit.name.clone()]);
        }
        Some(entry)
    }

    /// Everyone in a record, but for guests who have checked out or whose details have not arrived.
    pub fn all_in(view: &RecordView, now: i64) -> Vec<Self> {
        let guests = view.fields.keys().filter(|field| field.starts_with(GUEST));
        let ids = guests.map(|field| EntryId::of_field(view.id, field)).chain([view.id.into()]);
        ids.filter_map(|id| Self::new(id, view, now)).collect()
    }

    /// The name for a page. Every page names an entry by this call, which tells the access log.
    /// A sighting may have no name, and neither has a record whose create is still on its way.
    pub fn title(&self) -> String {
        crate::witness::shows(&self.id);
        if self.name.is_empty() { say!("person.name_unknown") } else { self.name.clone() }
    }

    /// Where accounts differ this is `DISPUTED`, and never one of them.
    pub fn status(&self) -> &str {
        match &self.statuses[..] {
            [] => "unknown",
            [status] => status,
            _ => DISPUTED,
        }
    }

    /// Whether it says what has become of its person. A program may have written any word as a status.
    pub fn has_news(&self) -> bool {
        ["missing", "alive", "injured", "dead", "reunited", "found", "sheltered", CHECKED_OUT, DISPUTED]
            .contains(&self.status())
    }

    /// The first and the last second at which its status may have been true.
    pub fn span(&self) -> Seen {
        self.seen.unwrap_or(Seen::moment(self.at))
    }

    /// When the person was seen, for showing, if anybody said so here or at the desk that exported the entry.
    pub fn time_seen(&self) -> Option<Seen> {
        self.seen.or(self.foreign_seen)
    }

    /// The labels that an entry lists in what it `follows`, if its writer has been shown this one.
    pub fn labels(&self) -> impl Iterator<Item = String> {
        let check_out = self.left.map(|left| left.by.to_string());
        self.timings.iter().map(|timing| timing.label.clone()).chain(check_out)
    }

    fn has_first_status(&self) -> bool {
        self.timings.iter().all(|timing| timing.label == self.id.to_string())
    }

    /// Whether it is a report of somebody who is missing, or was when it was filed.
    pub fn is_a_familys_report(&self) -> bool {
        let was_never_missing = self.has_first_status() && !self.statuses.is_empty() && !self.says("missing");
        self.source == Source::Report && !was_never_missing
    }

    /// Stands for all that a family's card says of it, for comparing with what staff last saw. It begins with its `gist`.
    pub fn news(&self) -> String {
        let places = self.places.iter().map(Place::to_string);
        let dates = self.timings.iter().filter_map(|timing| timing.seen).chain(self.foreign_seen);
        let dates = distinct(dates.map(|seen| seen.from.to_string()));
        let parts = Vec::from_iter(places.chain(dates).chain(self.names.iter().take(self.rival_names).cloned()));
        self.gist() + &crate::ids::fingerprint(parts.iter().map(String::as_str))
    }

    /// Stands for its status and the name of its place.
    pub fn gist(&self) -> String {
        crate::ids::fingerprint([&*self.statuses.join(OR), &self.place.name])
    }

    /// Whether any of its concurrent statuses is this one.
    pub fn says(&self, status: &str) -> bool {
        self.statuses.iter().any(|own| own == status)
    }

    /// Whether this entry itself is marked. `privacy` decides whom a mark covers.
    pub fn is_withheld(&self) -> bool {
        self.mark.is_some()
    }

    pub fn ties(&self) -> Ties<'_> {
        Ties {
            id: &self.id,
            is_report: self.source == Source::Report,
            links: &self.links,
            import_key: self.imported.as_ref().map(|it| &*it.key),
            copy_of: self.imported.as_ref().and_then(|it| it.copy_of.as_ref()),
        }
    }

    /// What this entry's record and the other's say of the two.
    pub fn links_with<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Link> + Clone {
        self.ties().links_with(other.ties())
    }

    /// Whether these two are the same person, if anybody has said.
    pub fn verdict_on(&self, other: &Self) -> Option<Verdict> {
        self.ties().verdict_on(other.ties())
    }

    /// Whether nobody has changed its status or its place.
    pub fn is_as_first_written(&self) -> bool {
        self.has_first_status() && self.moved_on.is_empty()
    }

    /// The verdict, if shelters alone gave it. No other can take protection away from anybody.
    pub fn trusted_verdict_on(&self, other: &Self) -> Option<Verdict> {
        let mut written = self.links_with(other).filter(|link| !link.seen.is_empty()).peekable();
        let is_trusted = written.peek().is_some() && written.all(|link| !link.is_untrusted);
        self.verdict_on(other).filter(|_| is_trusted)
    }

    /// The age as it was written, if that has a unit, as "18 months" does.
    pub fn age_in_words(&self) -> Option<&str> {
        Some(&*self.written_age).filter(|age| self.age.is_some() && age.contains(char::is_alphabetic))
    }

    /// The age for a table's cell or an input.
    pub fn age_text(&self) -> String {
        self.age_in_words().map_or_else(|| self.ages.to_text(), String::from)
    }

    /// Whether its person may be a child, if it may be as early as this.
    pub fn may_be_a_child(&self, earliest: i64) -> bool {
        self.ages.suggests_a_child() || self.born.iter().any(|date| Age::born(date, earliest).suggests_a_child())
    }

    /// When its date of birth next gives another age.
    pub fn next_birthday(&self, now: i64) -> Option<i64> {
        const DAY_S: i64 = 86_400;
        let (born, mut days) = (self.born.as_ref()?, 0..366_i64);
        let (today, midnight) = (Age::born(born, now), |days: i64| (now.div_euclid(DAY_S) + days) * DAY_S);
        while days.end - days.start > 1 {
            let middle = days.start.midpoint(days.end);
            *if Age::born(born, midnight(middle)) == today { &mut days.start } else { &mut days.end } = middle;
        }
        Some(midnight(days.end))
    }

    /// Whether it may have expired since the time for which it was read, if it may be as late as this.
    pub fn may_expire_by(&self, latest: i64) -> bool {
        self.expires.is_some_and(|expiry| expiry <= latest)
    }

    /// Whether nothing that is known of age or sex rules this person out.
    pub fn could_be(&self, ages: Age, sex: &str, years_out: u32) -> bool {
        self.ages.is_within(years_out, ages) && !matches!((&*self.sex, sex), ("f", "m") | ("m", "f"))
    }
}

/// Whether this is all that is left of a guest whom a thief made up, once that has been undone.
pub fn is_a_void_stay(view: &RecordView, guest: &EntryId) -> bool {
    let kept = guest.guest_field().and_then(|field| view.left_as.get(&field));
    kept.is_some_and(|kept| *kept == [json!({ "name": "" })]) && !view.fields.contains_key(&guest.mark(LEFT_AS))
}

/// When a guest was checked in, as nearly as the roster tells.
pub fn check_in(view: &RecordView, guest: &EntryId) -> Option<Stamp> {
    let mark = guest.mark(SINCE);
    let noted = view.values(&mark).filter_map(|value| match value.value.as_i64() {
        Some(at) => Some(Stamp { at, ..view.stamp(&mark, value)? }),
        None => Stamp::deserialize(&value.value).ok(),
    });
    let current = || {
        let field = guest.guest_field()?;
        view.values(&field).filter_map(|value| value.since.or(view.stamp(&field, value))).min_by_key(|stamp| stamp.at)
    };
    noted.min_by_key(|check_in| check_in.at).or_else(current)
}

/// The field and the value that note when a guest was checked in, unless the roster has that note already.
/// They must be written no later than the guest's value is replaced or removed.
pub fn check_in_note(view: &RecordView, guest: &EntryId) -> Option<(String, Stamp)> {
    let field = guest.mark(SINCE);
    check_in(view, guest).filter(|_| !view.fields.contains_key(&field)).map(|check_in| (field, check_in))
}

/// The notes to write with some new values, if they only settle disputes, so that the entry does not become news.
/// An edit that `may_be_a_retry` must be made again just as it was, though its dispute has been settled by now.
pub fn settlement_notes(
    view: &RecordView,
    set: &BTreeMap<String, Value>,
    may_be_a_retry: bool,
) -> BTreeMap<String, Value> {
    let mut notes = BTreeMap::new();
    for (field, new) in DATED.into_iter().filter_map(|field| Some((field, set.get(field)?))) {
        let Some(kept) = view.values(field).find(|it| it.value == *new) else { return BTreeMap::new() };
        let note = format!("{KEPT}{field}");
        if is_disputed(view, field) || (may_be_a_retry && view.values(&note).any(|it| it.by == kept.by)) {
            notes.extend(view.stamp(field, kept).map(|first| (note, serde_json::json!(first))));
        }
    }
    notes
}

pub fn instant(rfc_3339: &str) -> Option<i64> {
    rfc_3339.parse::<jiff::Timestamp>().ok().map(|time| time.as_second())
}

pub fn rfc_3339(seconds: i64) -> String {
    jiff::Timestamp::from_second(seconds).unwrap_or_default().to_string()
}

/// Only a shelter, or the device that made a record, can give it an expiry. Otherwise any handheld could hide every report.
/// For the same reason, staff see a record again once the device that made it expire is revoked, unless it came from another
/// system, which may have withdrawn it. The public sees neither kind until that device's edits are undone.
pub fn has_expired(view: &RecordView, now: i64) -> bool {
    is_past_expiry(view, now, false)
}

fn is_past_expiry(view: &RecordView, now: i64, believes_the_revoked: bool) -> bool {
    let counts = |date: &&ValueView| {
        let is_creators = |by: UpdateId| {
            by == view.id || (by.writer.device == view.id.writer.device && (believes_the_revoked || !date.revoked))
        };
        date.by_shelter
            || (date.by_revoked_shelter && (believes_the_revoked || was_created_from_pfif(view)))
            || date.stands_for.or(first_writer(view, EXPIRES, date)).is_some_and(is_creators)
    };
    let has_passed = |date: &ValueView| instant(&text(&date.value)).is_some_and(|at| at <= now);
    !has_copied_expiry(view)
        && view.values(EXPIRES).filter(counts).any(|date| has_passed(date) && !is_from_a_superseded_import(view, date))
}

#[cfg(test)]
pub mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// A sighting that device 1 made.
    pub fn sighting(fields: Value) -> RecordView {
        let view = json!({
            "id": "1-0000000a-1", "kind": "sighting", "fields": fields, "pending": [],
            "version": { "updates": 1, "digest": 0 }, "age": { "seconds": 0, "clock_suspect": false },
        });
        serde_json::from_value(view).unwrap()
    }

    #[test]
    fn an_expiry_that_was_written_again_counts_if_the_records_creator_first_wrote_it() {
        let is_hidden = |original: &str| {
            let expiry =
                json!({ "value": "1970-01-01T00:00:00Z", "by": "2-0000000b-1", "stands_for": original, "at": 0 });
            has_expired(&sighting(json!({ EXPIRES: [expiry] })), 1)
        };
        assert!(is_hidden("1-0000000a-2") && !is_hidden("3-0000000c-1"));
    }

    #[test]
    fn a_status_that_was_written_again_has_its_originals_label() {
        let status = json!({ "value": "alive", "by": "2-0000000b-1", "stands_for": "1-0000000a-2", "at": 0 });
        let view = sighting(json!({ "status": [status] }));
        assert_eq!(Entry::new(view.id.into(), &view, 0).unwrap().label, "1-0000000a-2");
    }
}

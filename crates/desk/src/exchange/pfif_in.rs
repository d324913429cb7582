//! A PFIF person becomes a report, and each note a sighting about it.
//!
//! Each element is a write of its own, so an import can be interrupted anywhere. The writes go in batches. A record is found again by the key of its
//! id, which every device indexes. Shelters that import one file before they meet each make a record. Those twins are
//! shown as one person, and a later version goes to all of them.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::StatusCode;
use floodline_api::{ALIAS, Create, Edit, EntryId, IMPORT_KEY, Kind, RecordId, RecordView, Request, ValueView};
use floodline_fleet::Role;
use floodline_names::{Agreement, compare};
use serde_json::Value;
use tokio::sync::mpsc::Receiver;

use super::digests::{Digests, digest};
use super::pfif::{Element, FOREIGN_ID, SEXES, fleet_mark, our_status, source_of, their_status};
use super::sheets::held;
use super::sheets::left_out::{self, Facts, source_of_element};
use super::understanding::unread_in;
use super::{BATCH, Fate, Import};
use crate::entry::{EXPIRES, SAME, SOURCE_DATE, has_expired, instant, rfc_3339};
use crate::fields::{field, is_disputed, seen, text, values_here};
use crate::ids::fingerprint;
use crate::imported::{
    AS_FILED, BORN, CAME_LATER, COPY_OF, CORRECTABLE, DIGESTS, EDITION, FOREIGN_PERSON, FOREIGN_REST, FOREIGN_SEEN,
    LATEST_DATE, NEWS, REVISED, Version, import_key, imports_of, is_as_imported,
};
use crate::problem::{Outcome, Problem};
use crate::unread::Unread;

/// How much may wait, in notes on a person who comes later in the file.
const MAX_EARLY_BYTES: usize = 16 << 20;
/// Beyond this many, a person who is left out is known to their notes only by their id.
const MAX_LEFT_OUT_PEOPLE: usize = 100_000;
const MAX_ALIASES: usize = 8;

/// On a note of which some version has told of a death, so that importing that version again undoes no correction.
const HAS_TOLD_OF_A_DEATH: &str = "pfif/death";

const PLACE: usize = 3;
const STATUS: usize = 4;
type Cells = Digests<{ CORRECTABLE.len() + 1 }>;
/// What a note takes from its person, so that a search finds it. Its expiry is theirs too, but that is looked up when it is read.
const INHERITED: [&str; 3] = ["name", "age", "sex"];

type Fields = BTreeMap<String, Value>;

/// The person of a note.
#[derive(Default)]
struct Subject {
    /// The first is the one that a new note is about. A dry run has none for a new person.
    records: Vec<RecordId>,
    inherited: Fields,
    has_expired: bool,
    /// Their records and stand-ins that wait for an element that was left out.
    waiting: Vec<RecordView>,
}

/// One version of a person or a note, as a record would hold it.
struct Incoming<'a> {
    element: &'a Element,
    id: &'a str,
    key: String,
    fields: Fields,
    digests: Cells,
    version: Version,
    has_expired: bool,
}

struct People<'a> {
    import: &'a Import,
    /// The import's code, and the keys of its people who wait for staff.
    code: &'a str,
    waiting: BTreeSet<u128>,
    /// In a dry run: the keys of what would have been written, and whether it has expired.
    unwritten: BTreeMap<u128, bool>,
    /// The people whom this file has added.
    added: BTreeSet<RecordId>,
    batch: Vec<Planned>,
    /// The keys of the elements at hand that have never been imported, and that have not had their turn yet.
    unknown: BTreeSet<String>,
    /// The people who were left out, by their keys, and the facts of the elements that have been left out of this batch.
    left_out: BTreeMap<u128, Facts>,
    /// The facts of the elements that an erasure has kept out.
    held: Vec<Facts>,
    facts: Vec<Facts>,
}

/// What an element needs written, and what that makes of it.
struct Planned {
    element: Element,
    key: String,
    fate: Fate,
    writes: Vec<Request>,
}

pub async fn import(import: &Import, mut elements: Receiver<Outcome<Element>>, code: &str) -> Outcome<()> {
    let mut people = People {
        import,
        code,
        waiting: BTreeSet::new(),
        unwritten: BTreeMap::new(),
        added: BTreeSet::new(),
        batch: Vec::new(),
        unknown: BTreeSet::new(),
        left_out: BTreeMap::new(),
        held: Vec::new(),
        facts: Vec::new(),
    };
    let (mut early, mut early_bytes, mut unreadable, mut arrived) = (Vec::new(), 0, None, Vec::new());
    while elements.recv_many(&mut arrived, BATCH).await > 0 {
        people.look_up(arrived.iter().flatten().map(key_of).collect()).await?;
        let mut notes = Vec::new();
        for element in arrived.drain(..) {
            match element {
                Err(problem) => unreadable = Some(problem),
                Ok(note) if note.is_note => notes.push(note),
                Ok(person) => people.take(person, None).await?,
            }
        }
        // A note refers to its person's record, so the people are written first.
        people.flush().await?;
        for note in notes {
            match people.subject_of(&note).await {
                Ok(None) if early_bytes < MAX_EARLY_BYTES => {
                    early_bytes += note.bytes;
                    early.push(note);
                }
                subject => people.take(note, Some(subject)).await?,
            }
        }
        people.flush().await?;
    }
    for note in early {
        let subject = people.subject_of(&note).await;
        people.take(note, Some(subject)).await?;
    }
    people.flush().await?;
    unreadable.map_or(Ok(()), Err)
}

impl<'a> Incoming<'a> {
    /// `fields` are those of its kind. This adds those that people and notes share, and whatever is not `used`.
    fn new(element: &'a Element, mut fields: Fields, used: &[&str], now: i64) -> Outcome<Self> {
        if let Some(flaw) = &element.flaw {
            return Err(Problem::invalid(flaw.clone()));
        }
        let id_field = id_field(element);
        let id = Some(element.get(id_field)).filter(|id| !id.is_empty()).ok_or_else(|| lacks(id_field))?;
        put(&mut fields, SOURCE_DATE, &date(element, "source_date")?);
        let contact = ["author_name", "author_phone", "author_email"].map(|part| element.get(part));
        put(&mut fields, "contact", &joined(contact));
        let rest = element.fields.keys().filter(|name| *name != id_field && !used.contains(&name.as_str()));
        let mut rest: Fields = rest.map(|name| (name.clone(), element.get(name).into())).collect();
        if element.get("full_name").contains('\n') {
            put(&mut rest, "full_name", element.get("full_name"));
        }

        // These differ from one copy of a version to the next, or have a digest of their own.
        let is_telling = |name: &&String| !["entry_date", "source_date", "status"].contains(&name.as_str());
        let uncorrectable = fields.keys().filter(|name| !CORRECTABLE.contains(&name.as_str()));
        let others = uncorrectable
            .map(|name| (name, &fields[name]))
            .chain(rest.keys().filter(is_telling).map(|name| (name, &rest[name])));
        let others: String = others.map(|(name, value)| format!("{name}={value}")).collect();
        let cell = |at: usize| CORRECTABLE.get(at).map_or(others.clone(), |name| get(&fields, name));
        let digests = Digests(std::array::from_fn(|at| digest(&cell(at))));

        let key = key_of(element);
        let version = Version {
            date: instant(&get(&fields, SOURCE_DATE)),
            revised: element.extra.revised,
            edition: element.extra.edition,
        };
        put(&mut fields, FOREIGN_ID, id);
        put(&mut fields, IMPORT_KEY, &key);
        fields.extend(version.revised.map(|revised| (REVISED.into(), revised.into())));
        fields.extend(version.edition.map(|edition| (EDITION.into(), serde_json::json!(edition))));
        // A dispute is exported as `information_sought` too, but a desk's export says which of its notes are reports.
        let seeks_information = element.get("status") == "information_sought" && element.extra.revised.is_none();
        if element.is_note && (element.extra.is_as_filed || seeks_information) {
            fields.insert(AS_FILED.into(), true.into());
        }
        fields.extend([(FOREIGN_REST.into(), Value::from_iter(rest)), (DIGESTS.into(), digests.to_value())]);
        fields.extend((get(&fields, "status") == "dead").then(|| (HAS_TOLD_OF_A_DEATH.into(), true.into())));
        let has_expired = instant(&get(&fields, EXPIRES)).is_some_and(|expiry| expiry <= now);
        Ok(Self { element, id, key, fields, digests, version, has_expired })
    }

    /// Whether this version says nothing of a field, as opposed to saying that it is empty. A withdrawal need not
    /// repeat what it withdraws, and an incomplete export lacks what had not reached its device.
    fn is_silent_on(&self, field: &str) -> bool {
        let is_incomplete = self.has_expired || self.element.extra.is_partial;
        let is_blank = !self.fields.contains_key(field) && (is_incomplete || field == "name");
        (is_blank && field != EXPIRES) || (is_incomplete && field == FOREIGN_REST)
    }

    /// The digests of a record once this version is in it.
    fn digests_over(&self, stored: Option<&Cells>) -> Cells {
        Digests(std::array::from_fn(|at| match self.is_silent_on(CORRECTABLE.get(at).unwrap_or(&FOREIGN_REST)) {
            true if stored.is_some() || at < CORRECTABLE.len() => stored.map(|it| it.0[at].clone()).unwrap_or_default(),
            _ => self.digests.0[at].clone(),
        }))
    }

    /// Whether this version is dated before a record's and differs from it, though its device had more updates than the
    /// one that exported that. A removed value or a slow clock can make a later version look earlier.
    fn may_be_later_than(&self, view: &RecordView) -> bool {
        let (stored, base) = (Version::of(view), Cells::all_in(view, DIGESTS).next());
        self.version.compare(stored).is_lt()
            && self.version.editions(stored).is_some_and(|(ours, theirs)| ours.updates > theirs.updates)
            && base.as_ref().is_some_and(|base| *base != self.digests_over(Some(base)))
    }

    fn is_a_death(&self) -> bool {
        self.fields.contains_key(HAS_TOLD_OF_A_DEATH) && !self.has_expired
    }

    /// What a version that seems earlier than a record's still adds to it. A date can dispute a death, and cannot drop it.
    /// Only a desk's own exports are known to be in order.
    fn death_beside(&self, view: &RecordView) -> Fields {
        let is_superseded =
            self.version.revised.zip(Version::of(view).revised).is_some() && !self.may_be_later_than(view);
        let is_known = has(view, HAS_TOLD_OF_A_DEATH) || view.values("status").any(|it| it.value == "dead");
        let death = [("status".into(), "dead".into()), (HAS_TOLD_OF_A_DEATH.into(), true.into())];
        if self.is_a_death() && !is_known && !is_superseded { death.into() } else { Fields::new() }
    }

    /// The edit that brings a record to this version, and whether that changes what it says. Nothing if the record
    /// has this version or a later one. What a volunteer has corrected stays: alone if the file has not changed it,
    /// and beside the new value if it has.
    fn update(&self, view: &RecordView, subject: &Subject) -> Option<(Edit, bool)> {
        let (stored, base) = (Version::of(view), Cells::all_in(view, DIGESTS).next());
        let digests = self.digests_over(base.as_ref());
        // An expired person is stored without a name, and a device with a fast clock can be wrong about that.
        let is_filled_in = !self.has_expired && self.fields.contains_key("name") && !has(view, "name");
        // Two shelters may have imported two versions before they met.
        let differs = Cells::all_in(view, DIGESTS).any(|it| it != self.digests_over(Some(&it)))
            || self.version.date != stored.date
            || is_filled_in;
        match self.version.compare(stored) {
            std::cmp::Ordering::Less => return None,
            std::cmp::Ordering::Equal if !differs => return None,
            // Not all that withdraws a person gives them a later version, so a placeholder wins a tie.
            std::cmp::Ordering::Equal if !self.has_expired && is_a_placeholder(view) => return None,
            _ => {}
        }

        let mut set = subject.inherited.clone();
        set.extend(self.fields.clone());
        set.insert(DIGESTS.into(), digests.to_value());
        let is_merger = |name: &str| {
            let is_of_a_copy = view.value(COPY_OF).is_some_and(|source| name.ends_with(&text(&source[0])));
            !self.element.is_note && name.starts_with(SAME) && is_as_imported(view, name) && !is_of_a_copy
        };
        let is_optional = |name: &&String| {
            name.starts_with(ALIAS)
                || is_merger(name)
                || name.strip_prefix(SAME).and_then(|id| id.parse().ok()).is_some_and(|id: EntryId| id.is_a_key())
                || [REVISED, EDITION, AS_FILED, BORN, SOURCE_DATE, FOREIGN_SEEN].contains(&name.as_str())
        };
        let optional = view.fields.keys().chain(&view.pending).filter(is_optional).map(String::as_str);
        let mut unset: BTreeSet<_> = optional.chain(CORRECTABLE).filter(|name| has(view, name)).collect();
        let mut leave = |name: &str| {
            set.remove(name);
            unset.remove(name);
        };
        // The create's own value shows that the record came from a file.
        if view.value(FOREIGN_ID) == self.fields.get(FOREIGN_ID) {
            leave(FOREIGN_ID);
        }
        for (at, name) in CORRECTABLE.into_iter().enumerate().filter(|(_, name)| *name != EXPIRES) {
            let is_unchanged = match &base {
                Some(base) => base.0[at] == digests.0[at],
                None => !self.fields.contains_key(name),
            };
            // A volunteer may also have taken a value out.
            let is_taken_out = !has(view, name) && !is_filled_in && base.is_some();
            if is_unchanged && (!is_as_imported(view, name) || is_taken_out) {
                leave(name);
            }
        }
        if self.element.is_note {
            // Whatever answered the note has not answered another status. A desk's new place is a correction, as it is
            // at that desk, and so is a new place from which somebody went missing.
            let has_changed = |at: usize| base.as_ref().is_some_and(|base| base.0[at] != digests.0[at]);
            let may_have_moved = self.version.revised.is_none() && get(&self.fields, "status") != "missing";
            if has_changed(STATUS) || (has_changed(PLACE) && may_have_moved) {
                let news = [&*digests.0[STATUS], &digests.0[PLACE], &get(&self.fields, SOURCE_DATE)].map(String::from);
                set.insert(NEWS.into(), fingerprint(news.iter().map(String::as_str))[..6].into());
            }
            // A record's `about` cannot change, so a note that has moved to another person says so as a verdict.
            let moved = view.about.zip(subject.records.first()).filter(|(about, _)| !subject.records.contains(about));
            if let Some((about, person)) = moved {
                set.extend([(format!("{SAME}{about}"), false.into()), (format!("{SAME}{person}"), true.into())]);
            }
        } else {
            // A PFIF person has no status, so a new version of one is no news of them.
            leave("status");
            leave(SOURCE_DATE);
            set.extend(self.fields.get(SOURCE_DATE).map(|date| (LATEST_DATE.into(), date.clone())));
        }
        // What stays is written again, so that the next version can tell it from a volunteer's correction.
        let stays = |name: &str| self.is_silent_on(name) && ![REVISED, EDITION].contains(&name) && !is_merger(name);
        for name in unset.iter().copied().chain([FOREIGN_REST]).filter(|name| stays(name)) {
            set.extend(view.value(name).map(|value| (name.into(), value.clone())));
        }
        unset.retain(|name| !set.contains_key(*name) && !stays(name));
        let edit = Edit { set, unset: unset.into_iter().map(String::from).collect(), ..Edit::default() };
        Some((edit, differs))
    }
}

fn key_of(element: &Element) -> String {
    import_key(element.is_note, element.get(id_field(element)))
}

fn id_field(element: &Element) -> &'static str {
    if element.is_note { "note_record_id" } else { "person_record_id" }
}

impl People<'_> {
    /// Finds with one request which keys are new, so that those need none of their own. Only a shelter's index can say.
    async fn look_up(&mut self, mut keys: BTreeSet<String>) -> Outcome<()> {
        let device = &self.import.device;
        if device.handle.claims().role == Role::Shelter {
            let links = device.links(keys.iter().map(|key| EntryId::imported_as(key)).collect()).await?;
            let known: BTreeSet<_> = links.pairs.into_iter().map(|(key, _)| key).collect();
            keys.retain(|key| !links.cut_short && !known.contains(&EntryId::imported_as(key)));
            self.unknown = keys;
        }
        Ok(())
    }

    /// Adds an element to the batch. A note comes with its `subject`.
    async fn take(&mut self, mut element: Element, subject: Option<Outcome<Option<Subject>>>) -> Outcome<()> {
        element.respell();
        let key = key_of(&element);
        // It may depend on something in the batch.
        let is_full = self.batch.len() + self.facts.len() >= BATCH;
        if is_full || element.extra.merged_into.is_some() || self.batch.iter().any(|it| it.key == key) {
            self.flush().await?;
        }
        let planned = match subject {
            None => self.person(&element).await,
            Some(Ok(subject)) => self.note(&element, subject).await,
            Some(Err(problem)) => Err(problem),
        };
        match planned {
            Ok((fate, writes)) => self.batch.push(Planned { element, key, fate, writes }),
            Err(problem) => self.tally(&element, Err(problem))?,
        }
        Ok(())
    }

    /// Counts an element. If it is left out, the next `flush` stores any death or unread text that it has.
    fn tally(&mut self, element: &Element, outcome: Outcome<Fate>) -> Outcome<()> {
        let is_erased = outcome.as_ref().is_err_and(Problem::is_erased);
        if is_erased || outcome.as_ref().is_err_and(|problem| problem.status == StatusCode::UNPROCESSABLE_ENTITY) {
            let person = number(&import_key(false, element.get("person_record_id")));
            let who = match element.is_note {
                true => self.left_out.get(&person).cloned().unwrap_or_default(),
                false => Facts::pfif_person(element),
            };
            if !element.is_note && self.left_out.len() < MAX_LEFT_OUT_PEOPLE {
                self.left_out.insert(person, who.clone());
            }
            let facts = Facts::of_element(element, who, self.code, self.import);
            if is_erased { &mut self.held } else { &mut self.facts }.extend(facts);
        }
        self.import.tally(element.line, outcome)
    }

    /// Writes the batch, unless this is a dry run, and counts each element once it is saved.
    async fn flush(&mut self) -> Outcome<()> {
        let (Import { device, dry_run, .. }, batch) = (self.import, std::mem::take(&mut self.batch));
        let writes = batch.iter().flat_map(|planned| planned.writes.clone()).filter(|_| !dry_run).collect();
        let (mut outcomes, mut made, mut stop) = (device.write_all(writes).await.into_iter(), Vec::new(), Ok(()));
        for Planned { element, key, fate, writes } in batch {
            let mut outcome = Ok(fate);
            for (write, written) in writes.iter().zip(outcomes.by_ref()) {
                match (write, written) {
                    (Request::Create(create), Ok(written)) => {
                        self.added.extend((create.kind == Kind::Person).then_some(written.record));
                        made.push((format!("imported/{key}"), written.record));
                    }
                    (_, written) => outcome = outcome.and(written.map(|_| fate)),
                }
            }
            stop = stop.and(self.tally(&element, outcome));
        }
        if device.handle.claims().role != Role::Shelter && !made.is_empty() {
            device.rows(move |rows| made.iter().try_for_each(|(row, record)| rows.put(row, record))).await?;
        }
        held::hold(device, self.held.drain(..).filter(|_| !dry_run).collect()).await?;
        let facts = std::mem::take(&mut self.facts);
        let lines = facts.iter().map(|it| it.line).collect();
        left_out::honour(self.import, &facts, &lines, *dry_run).await?.report(self.import);
        stop
    }

    async fn person(&mut self, person: &Element) -> Outcome<(Fate, Vec<Request>)> {
        let lines = |field| person.get(field).lines().map(str::trim).filter(|name| !name.is_empty());
        let parts = [person.get("given_name"), person.get("family_name")].join(" ");
        let mut names: Vec<_> = lines("full_name").chain(lines("alternate_names")).collect();
        // One part alone would match everybody who has it.
        let are_both_given = parts.trim() == parts;
        if lines("full_name").next().is_none() && !parts.trim().is_empty() {
            names.insert(0, parts.trim());
        } else if are_both_given && names.iter().all(|name| compare(name, &parts) < Agreement::Likely) {
            names.push(&parts);
        }
        let (mut names, mut fields) = (names.into_iter(), Fields::new());
        put(&mut fields, "name", names.next().unwrap_or_default());
        for (nth, alias) in (2..).zip(names.by_ref().take(MAX_ALIASES)) {
            put(&mut fields, &format!("{ALIAS}{nth}"), alias);
        }
        if names.next().is_some() {
            self.import.remark(person.line, say!("exchange.many_names", most = MAX_ALIASES + 1));
        }
        let sex = SEXES.iter().find(|sex| sex.0 == person.get("sex"));
        put(&mut fields, "sex", sex.map_or("", |sex| sex.1));
        put(&mut fields, "age", person.get("age"));
        put(&mut fields, "place", &joined(["home_neighborhood", "home_city"].map(|part| person.get(part))));
        put(&mut fields, "description", person.get("description"));
        put(&mut fields, EXPIRES, &date(person, "expiry_date")?);
        let used = ["full_name", "description", "expiry_date", if sex.is_some() { "sex" } else { "" }];
        let mut incoming =
            Incoming::new(person, fields, &used, self.import.now.min(self.import.device.handle.time().earliest))?;
        put(&mut incoming.fields, "status", if person.extra.is_only_seen { "unknown" } else { "missing" });
        put(&mut incoming.fields, BORN, person.get("date_of_birth"));
        // What staff have logged about this person then belongs to the other.
        if let Some(other) = &person.extra.merged_into
            && let Some(other) = self.records_of(other).await?.first()
        {
            incoming.fields.insert(format!("{SAME}{}", other.id), true.into());
        }
        self.write(incoming, &Subject::default()).await
    }

    async fn note(&mut self, note: &Element, subject: Option<Subject>) -> Outcome<(Fate, Vec<Request>)> {
        let (extra, mut fields) = (&note.extra, Fields::new());
        // The exact status counts only while the standard one is what was exported with it.
        let is_in_step =
            |exact: &&String| [false, true].iter().any(|&it| their_status(exact, it) == note.get("status"));
        let status = match note.get("status") {
            // PFIF 1.1 has no status, and says only whether the author has been in touch with the person.
            "" if note.get("author_made_contact") == "true" && extra.revised.is_none() => "alive",
            theirs => extra.status.as_ref().filter(is_in_step).map_or(our_status(theirs), |it| it),
        };
        if status == "unknown" && !note.get("status").is_empty() {
            self.import.remark(note.line, say!("exchange.unknown_status", status = note.get("status")));
        }
        put(&mut fields, "status", status);
        put(&mut fields, "place", note.get("last_known_location"));
        let prose = note.get("text");
        let heading = extra.heading.as_deref().unwrap_or_default();
        put(&mut fields, "text", prose.strip_prefix(heading).unwrap_or(prose).trim());
        put(&mut fields, FOREIGN_SEEN, extra.seen_at.as_deref().unwrap_or_default());
        put(&mut fields, FOREIGN_PERSON, note.get("person_record_id"));
        for name in ["name", "age", "sex"] {
            put(&mut fields, name, extra.seen_as.get(name).map_or("", String::as_str));
        }
        if extra.is_retracted {
            put(&mut fields, EXPIRES, &rfc_3339(0));
        }
        let mut incoming =
            Incoming::new(note, fields, &["person_record_id", "text", "last_known_location"], self.import.now)?;
        let subject = subject.ok_or_else(|| Problem::invalid(say!("exchange.no_person")))?;
        // The note's author says that these two people are one. Staff can overrule that, as for any answer.
        let linked = note.get("linked_person_record_id");
        if !linked.is_empty() && linked != note.get("person_record_id") {
            let own = self.own_record(linked).await?.map(|own| own.id.into());
            let other = own.unwrap_or_else(|| EntryId::imported_as(&import_key(false, linked)));
            incoming.fields.insert(format!("{SAME}{other}"), true.into());
        }
        let (fate, mut writes) = self.write(incoming, &subject).await?;
        for view in &subject.waiting {
            let set = Fields::from_iter(Unread::no_longer_left_out(source_of_element(note), &view.id.into(), view));
            writes.extend((!set.is_empty()).then(|| edit_of(view, Edit { set, ..Edit::default() }, Vec::new())));
        }
        Ok((fate, writes))
    }

    /// A note's person, if they are known. They are as stored, which may be later than in the file.
    async fn subject_of(&self, note: &Element) -> Outcome<Option<Subject>> {
        let id = note.get("person_record_id");
        let key = import_key(false, id);
        let (views, others) = match self.own_record(id).await? {
            Some(own) => (vec![own], Vec::new()),
            None => self.under_key(&key).await?,
        };
        let waits = |view: &&RecordView| Unread::all_of(view, &view.id.into()).iter().any(Unread::is_left_out);
        let waiting = views.iter().chain(&others).filter(waits).cloned().collect();
        let unwritten = self.unwritten.get(&number(&key));
        let latest = views.iter().max_by_key(|view| Version::of(view).time());
        let inherited = INHERITED.iter().filter_map(|&name| Some((name.into(), latest?.value(name)?.clone())));
        let has_expired = unwritten.copied().or(latest.map(|view| has_expired(view, self.import.now)));
        let records = views.iter().map(|view| view.id).collect();
        Ok(has_expired.map(|has_expired| Subject { records, inherited: inherited.collect(), has_expired, waiting }))
    }

    async fn records_of(&self, person: &str) -> Outcome<Vec<RecordView>> {
        match self.own_record(person).await? {
            Some(own) => Ok(vec![own]),
            None => self.imported(&import_key(false, person)).await,
        }
    }

    /// The record of this fleet that an id was made from, if it is here.
    async fn own_record(&self, id: &str) -> Outcome<Option<RecordView>> {
        match source_of(id) {
            Some(source) => self.import.device.read_unless_erased(&source).await,
            None => Ok(None),
        }
    }

    /// The records that have been imported under a key, anywhere. A phone's index may lack those that it made itself.
    async fn imported(&self, key: &str) -> Outcome<Vec<RecordView>> {
        Ok(self.under_key(key).await?.0)
    }

    /// Those records, and the others that only refer to the key.
    async fn under_key(&self, key: &str) -> Outcome<(Vec<RecordView>, Vec<RecordView>)> {
        let (device, row) = (&self.import.device, format!("imported/{key}"));
        let links = device.links(vec![EntryId::imported_as(key)]).await?;
        if links.cut_short {
            return Err(Problem::no_answer());
        }
        let made_here: Option<RecordId> = match device.handle.claims().role {
            Role::Shelter => None,
            _ => device.rows(move |rows| Ok(rows.get(&row))).await?,
        };
        let (indexed, mut views): (BTreeSet<_>, _) =
            (links.pairs.iter().map(|pair| pair.1.record).collect(), Vec::new());
        for &record in &indexed {
            let view = device.read_unless_erased(&record.into()).await?;
            views.push(view.ok_or_else(|| Problem::invalid(say!("exchange.record_not_here")))?);
        }
        if let Some(record) = made_here.filter(|record| !indexed.contains(record)) {
            views.extend(device.read(record).await?);
        }
        Ok(views.into_iter().partition(|view| field(view, IMPORT_KEY) == key))
    }

    async fn write(&mut self, incoming: Incoming<'_>, subject: &Subject) -> Outcome<(Fate, Vec<Request>)> {
        let Import { device, dry_run, now, .. } = self.import;
        if let Some(own) = self.own_record(incoming.id).await? {
            return Ok((self.leave_alone(&incoming, &own), Vec::new()));
        }
        let views = if self.unknown.remove(&incoming.key) { Vec::new() } else { self.imported(&incoming.key).await? };
        let is_ours = incoming.element.extra.fleet == Some(fleet_mark(device));
        // This fleet's own placeholder may stand for a mark, which can be lifted. So it withdraws only a stand-in.
        let is_a_copy = views.first().is_some_and(|first| first.fields.contains_key(COPY_OF));
        if is_ours && incoming.has_expired && !incoming.element.is_note && !is_a_copy {
            return Ok((Fate::Expired, Vec::new()));
        }
        let Some(first) = views.first() else { return self.add(incoming, subject, is_ours) };
        // What this fleet has made of an import reaches this device as the records themselves.
        if is_ours
            && (incoming.element.is_note || (incoming.version.date <= Version::of(first).date && !incoming.has_expired))
        {
            return Ok((self.leave_alone(&incoming, first), Vec::new()));
        }
        if views.iter().all(|view| incoming.may_be_later_than(view)) && !incoming.is_a_death() {
            return Err(Problem::invalid(say!("exchange.may_be_older")));
        }
        let (mut fate, mut writes) = (if incoming.has_expired { Fate::Expired } else { Fate::AlreadyHere }, Vec::new());
        for view in &views {
            let marks = self.marks_for_unread(&incoming, Some(view), subject, view.id == first.id);
            let Some((mut edit, differs)) = incoming.update(view, subject) else {
                let death = incoming.death_beside(view);
                if !death.is_empty() {
                    fate = Fate::Disputed;
                    self.import
                        .remark(incoming.element.line, say!("exchange.earlier_death", name = field(view, "name")));
                }
                let set: Fields = marks.into_iter().chain(death).collect();
                writes.extend((!set.is_empty()).then(|| edit_of(view, Edit { set, ..Edit::default() }, Vec::new())));
                continue;
            };
            edit.set.extend(marks);
            if differs {
                fate = Fate::Changed;
            }
            let claims = device.handle.claims();
            let has_a_say = claims.role == Role::Shelter || claims.device == view.id.writer.device;
            if incoming.has_expired && !has_expired(view, *now) && !has_a_say {
                return Err(Problem::invalid(say!("exchange.needs_a_shelter")));
            }
            if *dry_run {
                self.unwritten.insert(number(&incoming.key), incoming.has_expired);
            } else if !incoming.element.is_note {
                writes.extend(self.pass_to_notes(view, &edit, &incoming).await?);
            }
            writes.push(edit_of(
                view,
                edit,
                [imports_of(view), seen(view, |name| [EXPIRES, NEWS].contains(&name))].concat(),
            ));
        }
        Ok((fate, writes))
    }

    /// The marks for what an element says that is not understood. If it `is_reported`, the import lists what waits.
    fn marks_for_unread(
        &mut self,
        incoming: &Incoming,
        view: Option<&RecordView>,
        subject: &Subject,
        is_reported: bool,
    ) -> Fields {
        let Incoming { element, fields, has_expired, .. } = incoming;
        let unread = match has_expired {
            true => Unread::default(),
            false => unread_in(element, &get(fields, "text"), self.code),
        };
        let id = RecordId::default().into();
        let (mut marks, waiting) = unread.marks(&id, view, &self.import.clearing);
        marks.extend(view.and_then(|view| Unread::no_longer_left_out(source_of_element(element), &id, view)));
        if let Some(unread) = waiting.filter(|_| is_reported) {
            let person = element.get("person_record_id");
            let name = fields.get("name").or(subject.inherited.get("name")).map_or(person.into(), text);
            self.import.list_waiting(&name, unread, self.waiting.insert(number(&import_key(false, person))));
        }
        marks
    }

    /// A file never changes a record that it was exported from. It may only be older, but it may have been edited.
    fn leave_alone(&self, incoming: &Incoming, own: &RecordView) -> Fate {
        let compared =
            if incoming.element.is_note { ["status", "place", "text"] } else { ["name", "sex", "description"] };
        let differs = |name: &&str| {
            let (ours, theirs) = (field(own, name), get(&incoming.fields, name));
            !theirs.is_empty()
                && theirs != crate::appearance::Appearance::of(own).looks
                && !own.pending.iter().any(|it| it == name)
                && (ours.is_empty() || !theirs.contains(&ours))
        };
        if own.kind != Some(Kind::Roster) && !incoming.has_expired && compared.iter().any(differs) {
            self.import.remark(incoming.element.line, say!("exchange.own_record_differs", record = own.id));
        }
        Fate::AlreadyHere
    }

    fn add(&mut self, incoming: Incoming<'_>, subject: &Subject, is_ours: bool) -> Outcome<(Fate, Vec<Request>)> {
        if subject.has_expired && !incoming.element.extra.is_retracted {
            return Ok((Fate::Expired, Vec::new()));
        }
        let is_named = incoming.fields.contains_key("name") || incoming.element.extra.revised.is_some();
        let marks = self.marks_for_unread(&incoming, None, subject, incoming.element.is_note || is_named);
        let Incoming { element, id, key, mut fields, has_expired, .. } = incoming;
        fields.extend(marks);
        // A retracted note is stored as it is, and hidden, so that an older file cannot bring back what it said.
        if has_expired && !element.is_note {
            // Only enough is kept to stop an older file from bringing the person back.
            fields.retain(|name, _| {
                [FOREIGN_ID, IMPORT_KEY, REVISED, EDITION, SOURCE_DATE, EXPIRES, "status"].contains(&name.as_str())
                    || name.starts_with(SAME)
            });
        } else if !element.is_note && !fields.contains_key("name") && element.extra.revised.is_none() {
            return Err(lacks("full_name"));
        }
        let fate = if has_expired { Fate::Expired } else { Fate::Added };
        if self.import.dry_run {
            let is_repeated = self.unwritten.insert(number(&key), has_expired).is_some();
            return Ok((if is_repeated && !has_expired { Fate::AlreadyHere } else { fate }, Vec::new()));
        }
        for (name, value) in subject.inherited.iter().filter(|_| !subject.has_expired) {
            fields.entry(name.clone()).or_insert_with(|| value.clone());
        }
        // This fleet's own export has come ahead of the record itself.
        if let Some(source) = source_of(id).filter(|_| is_ours && !element.extra.is_relayed && !has_expired) {
            fields
                .extend([(COPY_OF.into(), vec![source.to_string()].into()), (format!("{SAME}{source}"), true.into())]);
        }
        let (kind, about) =
            (if element.is_note { Kind::Sighting } else { Kind::Person }, subject.records.first().copied());
        fields.extend(about.map(|person| (CAME_LATER.into(), (!self.added.contains(&person)).into())));
        Ok((fate, vec![Request::Create(Create { kind, about, fields, key: None })]))
    }

    /// A note bears its person's name, so it must change with them, whether or not it is in this file.
    async fn pass_to_notes(&self, person: &RecordView, edit: &Edit, incoming: &Incoming<'_>) -> Outcome<Vec<Request>> {
        let is_changed = |&name: &&str| {
            let is_written = edit.set.contains_key(name) || edit.unset.iter().any(|it| it == name);
            is_written && (person.value(name) != edit.set.get(name) || is_disputed(person, name))
        };
        let changed: Vec<_> = INHERITED.into_iter().filter(is_changed).collect();
        let mut writes = Vec::new();
        if changed.is_empty() {
            return Ok(writes);
        }
        let (device, base) = (&self.import.device, Cells::all_in(person, DIGESTS).next());
        let is_inherited = |note: &RecordView, name: &str| {
            let is_the_same = note.value(name) == person.value(name);
            let position = CORRECTABLE.iter().position(|it| *it == name);
            let in_the_file = base.as_ref().zip(position);
            let is_as_in_the_file = in_the_file.is_some_and(|(base, at)| base.0[at] == digest(&field(note, name)));
            // A desk's export issues each note again, and says whether it has a name of its own.
            let is_to_come = incoming.version.revised.is_some() && is_as_imported(note, name);
            if is_disputed(note, name) {
                // Two imports may have passed on two versions, and the person then has both as well.
                let is_the_persons = |it: &ValueView| values_here(person, name).iter().any(|own| own.value == it.value);
                return is_as_imported(person, name) && values_here(note, name).iter().all(is_the_persons);
            }
            (is_the_same || is_as_in_the_file) && !is_to_come
        };
        for (_, linked) in device.links(vec![person.id.into()]).await?.pairs {
            let Some(note) = device.read(linked.record).await? else { continue };
            let is_passed = |name: &&str| {
                is_inherited(&note, name) && (note.value(name) != edit.set.get(*name) || is_disputed(&note, name))
            };
            let names: Vec<_> = changed.iter().copied().filter(is_passed).collect();
            if note.about != Some(person.id) || !note.fields.contains_key(IMPORT_KEY) || names.is_empty() {
                continue;
            }
            let mut passed = Edit::default();
            for &name in &names {
                match edit.set.get(name) {
                    Some(value) => _ = passed.set.insert(name.into(), value.clone()),
                    None => passed.unset.push(name.into()),
                }
            }
            writes.push(edit_of(&note, passed, seen(&note, |name| names.contains(&name))));
        }
        Ok(writes)
    }
}

fn edit_of(view: &RecordView, edit: Edit, seen: Vec<floodline_api::UpdateId>) -> Request {
    Request::Edit(view.id, Edit { seen: Some(seen), version: Some(view.version), ..edit })
}

fn number(key: &str) -> u128 {
    u128::from_str_radix(key, 16).expect("a fingerprint is 24 hex digits")
}

/// Whether a desk's export has withdrawn this person or note, whatever any clock says.
fn is_a_placeholder(view: &RecordView) -> bool {
    view.fields.contains_key(REVISED) && instant(&field(view, EXPIRES)) == Some(super::pfif_out::LONG_AGO)
}

fn has(view: &RecordView, field: &str) -> bool {
    view.fields.contains_key(field) || view.pending.iter().any(|pending| pending == field)
}

fn get(fields: &Fields, name: &str) -> String {
    fields.get(name).map(text).unwrap_or_default()
}

fn put(fields: &mut Fields, name: &str, text: &str) {
    let number = text.parse::<u32>().ok().filter(|_| name == "age");
    if !text.is_empty() {
        fields.insert(name.into(), number.map_or(text.into(), Value::from));
    }
}

fn joined<const N: usize>(parts: [&str; N]) -> String {
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(", ")
}

fn date(element: &Element, field: &str) -> Outcome<String> {
    match element.get(field) {
        "" => Ok(String::new()),
        text => instant(text).map(rfc_3339).ok_or_else(|| Problem::invalid(say!("exchange.bad_date", field = field))),
    }
}

fn lacks(field: &str) -> Problem {
    Problem::invalid(say!("exchange.lacks", field = field))
}

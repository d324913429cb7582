//! One person's PFIF elements.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{ALIAS, IMPORT_KEY, RecordId, RecordView, ValueView};

use super::LONG_AGO;
use super::case::{Case, Views, revised_at};
use crate::age::Age;
use crate::entry::{CHECKED_OUT, DISPUTED, EXPIRES, Entry, EntryId, OR, Source, TOLD_BY, instant, rfc_3339};
use crate::exchange::download::{Lack, Omission};
use crate::exchange::pfif::{Element, FOREIGN_ID, MAY_HAVE_LEFT, ON, OUR_DOMAIN, SEXES, our_status, their_status};
use crate::fields::{field, text};
use crate::ids::fingerprint;
use crate::imported::{FOREIGN_PERSON, FOREIGN_REST, Version, is_as_imported};
use crate::news::Person;
use crate::people::Graph;
use crate::words::term;

/// What the elements lack, each with the record that lacks it.
type Omissions = Vec<(RecordId, Omission)>;

/// All that goes into one person's elements.
pub struct Dossier<'a> {
    case: &'a Case,
    views: &'a Views,
    person: Person,
    /// The person's entries, each with whether it is the latest news.
    own: BTreeMap<EntryId, bool>,
    is_disputed: bool,
    /// Entries that were once linked to the person, by some route, and are not theirs.
    former: Vec<&'a Entry>,
    /// The records that have taken on their twins' corrections.
    corrected: Views,
    /// The date of the latest news.
    latest_at: i64,
}

impl<'a> Dossier<'a> {
    fn new(case: &'a Case, views: &'a Views, mut person: Person) -> Self {
        let is_latest = |at: usize, entry: &Entry| at < person.latest().len() && has_news(entry);
        let own = person.entries.iter().enumerate().map(|(at, it)| (it.id.clone(), is_latest(at, it))).collect();
        let (is_disputed, corrected) =
            (person.status() == DISPUTED, take_twins_corrections(&mut person, views, case.now));
        Self { case, views, person, own, is_disputed, former: Vec::new(), corrected, latest_at: 0 }
    }

    pub fn of_person(case: &'a Case, graph: &Graph, views: &'a Views, mut person: Person) -> Self {
        for entry in &mut person.entries {
            entry.appearance = case.entry(&entry.id).map(|screened| screened.appearance.clone()).unwrap_or_default();
        }
        let mut dossier = Self::new(case, views, person);
        dossier.former = case.entries.iter().filter(|entry| !dossier.own.contains_key(&entry.id)).collect();
        let is_rejected = |entry: &&Entry| graph.neighbours(&entry.id).any(|other| dossier.own.contains_key(other));
        let earlier = dossier.noted().filter(|entry| !dossier.is_latest(entry));
        let earlier = earlier.chain(dossier.former.iter().copied().filter(is_rejected).filter(|it| !is_bare(it)));
        let earlier = earlier.filter(|entry| has_news(entry)).map(|entry| entry.at.min(case.now) + 1);
        let latest = dossier.noted().filter(|entry| dossier.is_latest(entry)).map(|entry| dossier.placed_at(entry));
        dossier.latest_at = earlier.chain(latest).max().unwrap_or_default();
        dossier
    }

    /// Withdraws an entry. It looks the same whether they are withheld or their source has deleted them.
    pub fn placeholder(case: &'a Case, views: &'a Views, entry: &Entry, omissions: &mut Omissions) -> Option<Element> {
        let dossier = Self::new(case, views, Person::new(vec![entry.clone()], case.now));
        let is_merged = entry.imported.as_ref().is_some_and(|it| it.is_merged);
        Some(dossier.withdrawn(entry, dossier.id_of(entry, omissions)?, if is_merged { 0 } else { LONG_AGO }))
    }

    fn view(&self, entry: &Entry) -> &RecordView {
        self.corrected.get(&entry.id.record).unwrap_or_else(|| &self.views[&entry.id.record])
    }

    /// As a `source_date`, which is never in the future.
    fn date(&self, time: i64) -> String {
        rfc_3339(time.min(self.case.now))
    }

    /// When an entry got its status, or a later place.
    fn placed_at(&self, entry: &Entry) -> i64 {
        let view = self.view(entry);
        let places = view
            .fields
            .get("place")
            .filter(|_| entry.source != Source::Guest && !entry.is_as_filed && !is_as_imported(view, "place"));
        let is_later = |place: &&ValueView| view.values("status").all(|status| status.by != place.by);
        places.into_iter().flatten().filter(is_later).map(|place| place.at).fold(entry.at, i64::max).min(self.case.now)
    }

    fn is_latest(&self, entry: &Entry) -> bool {
        self.own.get(&entry.id) == Some(&true)
    }

    fn distinct(&self) -> impl Iterator<Item = &Entry> {
        self.person.entries.iter().filter(|entry| !self.person.is_duplicate(entry))
    }

    /// The entries that have a note. An imported person is missing without one, unless something says otherwise.
    fn noted(&self) -> impl Iterator<Item = &Entry> {
        let is_contradicted =
            self.distinct().chain(self.former.iter().copied()).any(|entry| has_news(entry) && !is_bare(entry));
        self.distinct().filter(move |entry| !is_bare(entry) || (is_contradicted && self.is_latest(entry)))
    }

    /// Whether a sighting has always been filed under the record that it is about.
    fn is_an_answer(&self, entry: &Entry) -> bool {
        entry.about.is_some_and(|about| self.own.contains_key(&about.into()))
    }

    /// The entries that become PFIF people, each under its id.
    fn heads(&self, omissions: &mut Omissions) -> BTreeMap<String, &Entry> {
        let mut heads: Vec<_> = self.distinct().filter(|entry| entry.source == Source::Report).collect();
        if heads.is_empty() {
            let sightings = self.distinct().filter(|entry| entry.source == Source::Sighting);
            heads.extend(sightings.min_by_key(|entry| (self.is_an_answer(entry), &entry.id)));
        }
        heads.into_iter().rev().filter_map(|head| Some((self.id_of(head, omissions)?, head))).collect()
    }

    /// Nothing if a foreign id has not arrived. Under an id of ours, another system would take them for a second person.
    fn id_of(&self, head: &Entry, omissions: &mut Omissions) -> Option<String> {
        if head.source != Source::Report || !head.is_from_pfif() {
            return Some(format!("{OUR_DOMAIN}{}", head.id));
        }
        let id = self.view(head).value(FOREIGN_ID).map(text);
        // A final erasure destroys a long id, so it will never arrive.
        if id.is_none() && !head.is_erased {
            omissions.push((head.id.record, Omission::Lack(Lack::People)));
        }
        id
    }

    fn withdrawn(&self, entry: &Entry, id: String, expiry: i64) -> Element {
        let mut person = Element { is_placeholder: true, ..self.begin(entry, false, false) };
        person.set("person_record_id", id);
        person.set("source_date", self.date(self.case.revised));
        person.set("expiry_date", rfc_3339(expiry));
        person.extra.is_only_seen = entry.source == Source::Sighting;
        person
    }

    pub fn elements(&self, written: &BTreeSet<RecordId>, omissions: &mut Omissions) -> Vec<Element> {
        let is_new = |entry: &Entry| !written.contains(&entry.id.record);
        let (heads, mut elements) = (self.heads(omissions), Vec::new());
        for (id, head) in &heads {
            elements.extend(is_new(head).then(|| self.person(id, head)));
            let mut ids = BTreeSet::new();
            let notes = self.noted().map(|entry| (entry, self.note(entry, id, head)));
            // An imported person has a note only while they are the latest news, and it would stay the latest elsewhere.
            let may_have_had_a_note = self.case.has_a_past && !self.case.entries.iter().all(is_bare);
            let bare = self.case.entries.iter().filter(|entry| may_have_had_a_note && is_bare(entry));
            let retractions = self.former.iter().copied().filter(|entry| !is_bare(entry)).chain(bare);
            for (entry, note) in notes.chain(retractions.map(|entry| (entry, self.retraction(entry, id, head)))) {
                let is_wanted = is_new(head) || (is_new(entry) && !note.extra.is_retracted);
                elements.extend((ids.insert(note.get("note_record_id").to_owned()) && is_wanted).then_some(note));
            }
        }
        for entry in self.distinct().filter(|entry| is_new(entry)) {
            if self.is_partial(entry) && !heads.is_empty() {
                omissions.push((entry.id.record, Omission::Lack(Lack::Details)));
            }
            let is_judged = entry.links.values().any(|link| link.says_same);
            let is_head = heads.values().any(|head| head.id == entry.id);
            if entry.source == Source::Sighting
                && !is_head
                && (is_judged || !self.is_an_answer(entry) || self.view(entry).may_precede_its_subject)
            {
                // It may have been exported as a person, before it was linked to one.
                let mut withdrawal = self.withdrawn(entry, format!("{OUR_DOMAIN}{}", entry.id), 0);
                withdrawal.extra.merged_into = heads.keys().next().cloned();
                elements.push(withdrawal);
            }
        }
        elements
    }

    fn is_partial(&self, entry: &Entry) -> bool {
        let view = self.view(entry);
        view.kind.is_none() || view.pending.iter().any(|field| entry.id.guest.is_none() || field == "place")
    }

    /// An element with the fields that an import put aside, if `is_foreign`.
    fn begin(&self, entry: &Entry, is_note: bool, is_foreign: bool) -> Element {
        let rest = self.view(entry).value(FOREIGN_REST).and_then(|rest| rest.as_object()).filter(|_| is_foreign);
        let fields = rest.into_iter().flatten().map(|(field, value)| (field.clone(), text(value))).collect();
        let mut element = Element { is_note, fields, ..Element::default() };
        element.set("entry_date", rfc_3339(self.case.now));
        element.extra.revised = Some(self.case.revised);
        element.extra.edition = self.case.edition;
        element.extra.fleet = Some(self.case.fleet.clone());
        element.extra.is_relayed = is_foreign;
        element
    }

    /// An imported element has its author among the fields that were put aside, unless that has been corrected.
    fn set_author(&self, element: &mut Element, entry: &Entry, is_foreign: bool) {
        let view = self.view(entry);
        if !(is_foreign && is_as_imported(view, "contact") && view.fields.contains_key(FOREIGN_REST)) {
            element
                .fields
                .retain(|field, _| !["author_name", "author_phone", "author_email"].contains(&field.as_str()));
            // A visitor was told that only staff would see their contact.
            if !view.fields.contains_key(TOLD_BY) && !view.pending.iter().any(|it| it == TOLD_BY) {
                element.set("author_name", all(view, "contact").join("; "));
            }
        }
    }

    fn person(&self, id: &str, head: &Entry) -> Element {
        let (view, is_foreign) = (self.view(head), head.source == Source::Report && head.is_from_pfif());
        let mut person = self.begin(head, false, is_foreign);
        person.set("person_record_id", id);
        let date = Version::of(view).date.filter(|_| is_foreign);
        person.set("source_date", date.map_or_else(|| self.date(revised_at(head, view)), rfc_3339));
        // An expiry that has passed was written by a device that had no say in it.
        person.set(
            "expiry_date",
            instant(&field(view, EXPIRES)).filter(|&at| at > self.case.now).map(rfc_3339).unwrap_or_default(),
        );

        let mut names = all(view, "name");
        if names.is_empty() {
            names.extend(self.distinct().find_map(|entry| entry.names.first().cloned()));
        }
        names.extend(person.get("full_name").lines().skip(1).map(String::from));
        person.set("full_name", names.join("\n"));
        if !person.fields.contains_key("alternate_names") {
            let aliases = view.fields.keys().filter(|field| field.starts_with(ALIAS)).flat_map(|it| all(view, it));
            person.set("alternate_names", aliases.filter(|it| !names.contains(it)).collect::<Vec<_>>().join("\n"));
        }
        let description = all(view, "description").into_iter().chain(appearance(head));
        person.set("description", crate::fields::distinct(description).join("\n"));
        person.set("sex", SEXES.iter().find(|sex| sex.1 == head.sex).map_or("", |sex| sex.0));
        for (field, parts) in [("name", ["given_name", "family_name"]), ("age", ["age", "date_of_birth"])] {
            if !is_as_imported(view, field)
                || !view.fields.contains_key(field) && field == "age" && person.fields.contains_key("age")
            {
                person.fields.retain(|name, _| !parts.contains(&name.as_str()));
            }
        }
        person.fields.entry("age".into()).or_insert_with(|| age(head, view));
        self.set_author(&mut person, head, is_foreign);
        if !is_foreign {
            person.set("source_name", say!("product"));
        }
        person.extra.is_partial = self.is_partial(head);
        person.extra.is_only_seen = head.source == Source::Sighting || !has_news(head);
        person
    }

    /// A note's ids, with what was put aside if it goes out under the id that it came in with.
    fn begin_note(&self, entry: &Entry, person: &str, head: &Entry) -> (Element, bool) {
        let view = self.view(entry);
        // A desk takes no changes to its own records from a file, so a correction goes back to it as a new note.
        let is_kept = |id: &String| entry.is_as_imported() || !id.starts_with(OUR_DOMAIN);
        let is_at_home = view.fields.contains_key(IMPORT_KEY) && field(view, FOREIGN_PERSON) == person;
        let foreign = view.value(FOREIGN_ID).map(text).filter(|id| is_at_home && is_kept(id));
        let is_foreign = foreign.is_some();
        let mut note = self.begin(entry, true, is_foreign);
        note.set(
            "note_record_id",
            foreign.unwrap_or_else(|| match entry.id == head.id {
                true => format!("{OUR_DOMAIN}{0}.{0}", entry.id),
                false => format!("{OUR_DOMAIN}{}{ON}{}", entry.id, &fingerprint([person])[..16]),
            }),
        );
        note.set("person_record_id", person);
        (note, is_foreign)
    }

    fn note(&self, entry: &Entry, person: &str, head: &Entry) -> Element {
        let (view, is_latest) = (self.view(entry), self.is_latest(entry));
        let (mut note, is_foreign) = self.begin_note(entry, person, head);
        note.set("source_date", if is_latest { rfc_3339(self.latest_at) } else { self.date(entry.at) });
        note.extra.is_as_filed = entry.is_as_filed;
        note.set("last_known_location", place(entry, view));

        let is_disputed = is_latest && self.is_disputed;
        let guest = entry.id.guest_field().and_then(|field| view.fields.get(&field));
        let may_have_left = guest.is_some_and(|values| values.iter().any(|value| value.removed));
        let status = if may_have_left {
            MAY_HAVE_LEFT.into()
        } else if !has_news(entry) {
            entry.status().into()
        } else {
            entry.statuses.join(OR).replace("sheltered", "alive")
        };
        // Nobody vouches for news from a revoked device, so it goes out as one side of a dispute does.
        let is_suspect = entry.revoked && has_news(entry) && !entry.says("missing");
        let status = if is_suspect { format!("{status}{OR}unknown") } else { status };
        // Several of their statuses are one of ours, so the original is kept while it still holds.
        if their_status(our_status(note.get("status")), false) != their_status(&status, is_disputed)
            || entry.status() == DISPUTED
        {
            note.fields.remove("status");
            note.set("status", their_status(&status, is_disputed));
        }
        note.extra.status = Some(status).filter(|status| status != our_status(note.get("status")));

        let mut prose = Vec::new();
        if entry.source != Source::Guest {
            prose.extend(all(view, "text"));
            prose.extend(appearance(entry));
            prose.extend(
                all(view, "description")
                    .into_iter()
                    .filter(|_| entry.source == Source::Sighting && entry.id != head.id),
            );
        }
        // PFIF requires some text, and its statuses cannot say all that ours do.
        note.extra.is_partial = self.is_partial(entry);
        let seen = entry.time_seen().filter(|seen| seen.is_known());
        note.extra.seen_at = seen.map(|seen| if seen.is_a_day() { seen.day_and_time().0 } else { rfc_3339(seen.from) });
        if prose.is_empty() || is_disputed || note.extra.status.is_some() || note.extra.is_partial || seen.is_some() {
            let mut words: Vec<_> = entry.statuses.iter().map(|status| term("status", status)).collect();
            words.extend(may_have_left.then(|| term("status", CHECKED_OUT)));
            words.extend(words.is_empty().then(|| term("status", "unknown")));
            let doubts = [
                (is_disputed || may_have_left, say!("exchange.accounts_differ")),
                (is_suspect, say!("record.from_revoked")),
                (note.extra.is_partial, say!("exchange.text_lacking")),
                (seen.is_some(), say!("person.sighted_on", date = note.extra.seen_at.as_deref().unwrap_or_default())),
            ];
            let doubts = doubts.into_iter().filter(|doubt| doubt.0).map(|doubt| format!(" ({})", doubt.1));
            let heading = words.join(" / ") + &doubts.collect::<String>();
            note.extra.heading = Some(heading.clone());
            prose.insert(0, heading);
        }
        note.set("text", prose.join("\n"));

        if entry.source == Source::Sighting {
            self.set_author(&mut note, entry, is_foreign);
        }
        if !is_foreign {
            let writer = view.fields.get("status").and_then(|values| values.first()?.device.clone());
            note.fields.entry("author_name".into()).or_insert_with(|| writer.unwrap_or_else(|| say!("product")));
        }
        // An imported note has its person's name and age, unless it came with its own, or has been corrected.
        let own = [
            ("name", entry.name.clone(), head.name.clone()),
            ("age", age(entry, view), age(head, self.view(head))),
            ("sex", entry.sex.clone(), head.sex.clone()),
        ];
        let is_own = |name: &str| !is_as_imported(view, name) || Version::of(view).revised.is_some();
        let own = own.into_iter().filter(|(name, ours, theirs)| !ours.is_empty() && ours != theirs && is_own(name));
        note.extra.seen_as = own.map(|(name, ours, _)| (name.into(), ours)).collect();
        note
    }

    fn retraction(&self, entry: &Entry, person: &str, head: &Entry) -> Element {
        let (mut note, _) = self.begin_note(entry, person, head);
        note.fields.retain(|field, _| field.ends_with("_record_id") || field == "entry_date");
        note.set("source_date", self.date(self.case.revised));
        note.set("author_name", say!("product"));
        note.set("text", say!("exchange.retracted"));
        note.extra.is_retracted = true;
        note
    }
}

/// Only one import of a person or a note is exported, so it takes on what staff have corrected in the others.
fn take_twins_corrections(person: &mut Person, views: &Views, now: i64) -> Views {
    let (mut imports, mut taken) = (BTreeMap::<_, Vec<_>>::new(), Views::new());
    let key = |entry: &Entry| Some((entry.imported.as_ref()?.key.clone(), entry.source == Source::Report));
    for entry in &person.entries {
        key(entry).into_iter().for_each(|key| imports.entry(key).or_default().push(entry.id.record));
    }
    for entry in &mut person.entries {
        let Some(twins) = key(entry).map(|key| &imports[&key]).filter(|twins| twins.len() > 1) else { continue };
        let mut view = views[&entry.id.record].clone();
        for field in ["name", "age", "sex", "description", "text", "contact"] {
            let corrected = twins.iter().map(|twin| &views[twin]).filter(|twin| !is_as_imported(twin, field));
            let values: Vec<_> =
                corrected.flat_map(|twin| twin.fields.get(field).cloned().unwrap_or_default()).collect();
            view.fields.extend((!values.is_empty()).then(|| (field.into(), values)));
        }
        if let Some(corrected) = Entry::even_if_expired(entry.id.clone(), &view, now) {
            (entry.name, entry.ages, entry.sex) = (corrected.name, corrected.ages, corrected.sex);
        }
        taken.insert(view.id, view);
    }
    taken
}

/// What an entry says of its person that PFIF has no field for, as lines of text.
fn appearance(entry: &Entry) -> Vec<String> {
    let (looks, relatives) = (&entry.appearance.looks, &entry.appearance.relatives);
    let relatives = (!relatives.is_empty()).then(|| format!("{}: {relatives}", say!("field.relatives")));
    let alone = entry.is_unaccompanied.then(|| say!("field.unaccompanied"));
    crate::fields::distinct([looks.clone()].into_iter().chain(relatives).chain(alone))
}

fn has_news(entry: &Entry) -> bool {
    entry.status() != "unknown"
}

/// Whether this is an imported person to whom nobody has given a status.
fn is_bare(entry: &Entry) -> bool {
    entry.source == Source::Report && entry.is_from_pfif() && entry.is_as_imported()
}

/// Each of a field's concurrent values, once.
fn all(view: &RecordView, field: &str) -> Vec<String> {
    let mut met = BTreeSet::from([String::new()]);
    let values = view.fields.get(field).into_iter().flatten().map(|value| text(&value.value));
    values.filter(|value| met.insert(value.clone())).collect()
}

fn age(entry: &Entry, view: &RecordView) -> String {
    match entry.ages {
        // An age that was worked out from a date of birth is not given as a second fact.
        _ if entry.source != Source::Guest && !view.fields.contains_key("age") => String::new(),
        Age::Unclear | Age::Unknown if entry.source != Source::Guest => all(view, "age").join(" / "),
        ages => ages.to_text(),
    }
}

/// A report's place is where the person was last seen, or lived. It is not where they were found.
fn place(entry: &Entry, view: &RecordView) -> String {
    let is_home = entry.source == Source::Report && entry.is_from_pfif() && is_as_imported(view, "place");
    if entry.place_is_stale || is_home {
        String::new()
    } else {
        Vec::from_iter(entry.places.iter().map(ToString::to_string)).join(" / ")
    }
}

//! Each report becomes a PFIF person, with a note for every entry that the desk takes to be the same person. Somebody
//! who has no report is a person under the id of their first sighting.
//!
//! A reader of PFIF goes by the dates of notes, so the latest news is dated last, and accounts whose order is not known
//! share a date. An id is made of an entry and the person that it is filed under, and never changes. What a verdict
//! has undone is withdrawn under the id that it had, since it may have been exported before. So is anybody who has
//! expired, is withheld or is erased, by a placeholder that has only their id.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{ALIAS, Erasure, IMPORT_KEY, Kind, RecordId, RecordView, ValueView};
use floodline_fleet::Role;

use super::download::{Download, Lack};
use super::entry_dates::Run;
use super::pfif::{
    Element, FOOT, FOREIGN_ID, HEAD, MAY_HAVE_LEFT, ON, OUR_DOMAIN, SEXES, fleet_mark, our_status, their_status,
};
use crate::age::Age;
use crate::device::Device;
use crate::entry::{CHECKED_OUT, DISPUTED, EXPIRES, Entry, EntryId, OR, Source, TOLD_BY, instant, rfc_3339};
use crate::erased::Erased;
use crate::fields::{field, text};
use crate::ids::fingerprint;
use crate::imported::{Edition, FOREIGN_PERSON, FOREIGN_REST, Version, imports_of, is_as_imported};
use crate::news::Person;
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::{Outcome, Problem};
use crate::screened::{Screened, Texts};
use crate::unread::Wait;
use crate::words::term;

/// A placeholder's expiry, which is in the past by any clock. The second before it is for those who have been merged.
pub(super) const LONG_AGO: i64 = 1;
/// A follower that stops reading for this long is cut off, since the others wait for their turn.
const FOLLOWERS_PATIENCE: std::time::Duration = std::time::Duration::from_secs(60);

/// With a `feed`, it gives only the people who have changed since the follower's date.
pub async fn export(device: &Device, download: &mut Download, mut feed: Option<Run>) -> Outcome<()> {
    let (now, mut screen, mut gaps) = (device.now(), Screen::open(device).await?.passing_on(Wait::Prose), Vec::new());
    // Links can change while this runs, so it keeps track of what it has written, and of whom it has counted.
    let (mut written, mut withheld, mut withdrawn) = (BTreeSet::<RecordId>::new(), BTreeSet::new(), BTreeSet::new());
    let erasures = ErasureActs::of(&device.erasures().await?);
    download.begin_with(HEAD.into());
    for kind in [Kind::Person, Kind::Sighting] {
        let mut records = device.every(kind);
        while let Some(page) = records.next_page(|_| false).await? {
            let unwritten = page.values().filter(|view| !written.contains(&view.id));
            let entries: Vec<_> =
                unwritten.filter_map(|view| Entry::even_if_expired(view.id.into(), view, now)).collect();
            let (public, mut graph) = screen.public(device, entries.clone(), now).await?;
            let public: BTreeSet<_> = public.into_iter().map(|entry| entry.id.clone()).collect();
            for entry in entries {
                let (mut person, mut elements, mut names) = (graph.person(&entry.id), Vec::new(), Vec::new());
                if written.contains(&entry.id.record) {
                    continue;
                } else if let Some(person) = person.take_if(|_| public.contains(&entry.id)) {
                    let dossier = Dossier::gather(device, &mut graph, &mut screen, &erasures, &page, person).await?;
                    // A person comes whole. One who has gained an entry during this run differs at the next, and comes then.
                    if feed.is_none()
                        || dossier
                            .person
                            .entries
                            .iter()
                            .all(|it| it.id.guest.is_some() || !written.contains(&it.id.record))
                    {
                        elements = dossier.elements(&written, download);
                    }
                    names.extend(dossier.person.entries.iter().flat_map(|entry| entry.names.clone()));
                    written.extend(dossier.person.entries.iter().map(|entry| entry.id.record));
                } else if screen.is_waiting(&entry.id) {
                    // Nobody has said yet that they should be withdrawn, so they get no placeholder.
                    download.waiting += u64::from(!withheld.contains(&entry.id));
                    withheld.extend(person.into_iter().flat_map(|it| it.entries).map(|entry| entry.id));
                } else {
                    if let Some(person) = person.filter(|_| !withheld.contains(&entry.id)) {
                        withheld.extend(person.entries.into_iter().map(|entry| entry.id));
                        download.withheld(1);
                    }
                    if may_have_gone_out_as_a_person(&graph, &entry, &page[&entry.id.record]) {
                        let alone = Person::new(vec![entry], now);
                        let dossier = Dossier::gather(device, &mut graph, &mut screen, &erasures, &page, alone).await?;
                        let is_new = |it: &Element| withdrawn.insert(it.get("person_record_id").to_owned());
                        elements.extend(dossier.placeholder(download).filter(is_new));
                    }
                }
                send(download, &mut feed, screen.redact(device, &mut graph, elements, &names).await?).await?;
            }
        }
        gaps.push(records.gaps);
    }
    // No list has an erased entry, but an earlier export may have had it.
    let mut graph = Graph::new(now);
    for id in &erasures.hidden {
        graph.look_up(device, [id.clone()].into()).await?;
        let Some(entry) = graph.known(id).filter(|it| it.is_erased && !gives_way(&graph, it)).cloned() else {
            continue;
        };
        let alone = Person::new(vec![entry], now);
        let dossier = Dossier::gather(device, &mut graph, &mut screen, &erasures, &BTreeMap::new(), alone).await?;
        let is_new = |it: &Element| withdrawn.insert(it.get("person_record_id").to_owned());
        let elements = Vec::from_iter(dossier.placeholder(download).filter(is_new));
        send(download, &mut feed, screen.redact(device, &mut graph, elements, &[]).await?).await?;
    }
    if let Some(feed) = feed {
        feed.finish().await?;
    }
    download.end(&gaps, |lack| format!("  <!-- {} -->\n", lack.replace("--", "- -")), FOOT).await
}

/// Writes one person's elements, unless the follower has them already.
async fn send(download: &mut Download, feed: &mut Option<Run>, mut elements: Screened<Vec<Element>>) -> Outcome<()> {
    if let Some(feed) = feed.as_mut().filter(|_| !elements.is_empty()) {
        elements = elements.map(|elements| feed.date(elements));
    }
    if elements.is_empty() {
        return Ok(());
    }
    let sent = download.write(elements.map(|all| all.into_iter().map(Element::into_xml).collect()));
    match feed {
        Some(_) => tokio::time::timeout(FOLLOWERS_PATIENCE, sent).await.map_err(|_| Problem::no_answer())?,
        None => sent.await,
    }
}

/// An erasure and its undo write to no record, and yet each makes a later version of a person.
#[derive(Default)]
struct ErasureActs {
    /// When each order and each undo of an entry's erasure was made.
    times: BTreeMap<EntryId, Vec<i64>>,
    /// The reports and sightings that are erased now.
    hidden: BTreeSet<EntryId>,
}

impl ErasureActs {
    fn of(erasures: &[Erasure]) -> Self {
        let mut acts = Self {
            hidden: Erased::of(erasures).hidden().filter(|it| it.guest.is_none()).cloned().collect(),
            ..Self::default()
        };
        for erasure in erasures {
            for listed in &erasure.entries {
                let times = [&erasure.ordered].into_iter().chain(&erasure.undone).map(|act| act.at);
                acts.times.entry(listed.entry.clone()).or_default().extend(times);
            }
        }
        acts
    }
}

/// An import that is not shown gives way to another of the same id that is.
fn gives_way(graph: &Graph, entry: &Entry) -> bool {
    let mut others = graph.neighbours(&entry.id).filter_map(|id| graph.shown(id));
    graph.shown(&entry.id).is_none() && others.any(|it| it.is_twin_of(entry) || entry.is_copy_of(it))
}

/// Whether an entry that is left out needs a placeholder. Only a note that was imported with its person, and that nobody
/// has judged, is sure never to have gone out as a person.
fn may_have_gone_out_as_a_person(graph: &Graph, entry: &Entry, view: &RecordView) -> bool {
    // A verdict of "same" may have replaced a "not them", under which the answer went out as a person.
    let is_only_a_note =
        entry.about.is_some() && entry.links.values().all(|link| !link.says_different && !link.says_same);
    let is_sure = is_only_a_note && entry.is_from_pfif() && !view.may_precede_its_subject;
    (entry.source == Source::Report || !is_sure) && !gives_way(graph, entry)
}

/// All that goes into one person's elements.
struct Dossier {
    person: Person,
    /// Entries that were once linked to the person, by some route, and are not theirs.
    former: Vec<Entry>,
    views: BTreeMap<RecordId, RecordView>,
    /// The date of the latest news.
    latest_at: i64,
    revised: i64,
    edition: Option<Edition>,
    fleet: String,
    now: i64,
}

impl Dossier {
    async fn gather(
        device: &Device,
        graph: &mut Graph,
        screen: &mut Screen,
        erasures: &ErasureActs,
        page: &BTreeMap<RecordId, RecordView>,
        mut person: Person,
    ) -> Outcome<Self> {
        let now = graph.now();
        let own: BTreeSet<_> = person.entries.iter().map(|entry| entry.id.clone()).collect();
        let (mut ever, mut next) = (own.clone(), own.clone());
        while !next.is_empty() {
            graph.look_up(device, next.clone()).await?;
            let others = next.iter().flat_map(|id| graph.tied_to(id)).filter(|id| graph.known(id).is_some());
            next = others.filter(|id| ever.insert((*id).clone())).cloned().collect();
        }
        let mut former: Vec<_> = ever.difference(&own).filter_map(|id| graph.known(id).cloned()).collect();
        // The version rests on all of these alike, so a placeholder for any one of them is as late as the whole person.
        // A mark on a namesake withdraws this person, and lifting it brings them back, so each makes a later version.
        let mut marks: BTreeSet<_> =
            person.entries.iter().chain(&former).flat_map(|entry| screen.marks_like(entry)).collect();
        for entry in person.entries.iter_mut().chain(&mut former) {
            marks.extend(screen.screen_relatives(device, graph, entry).await?);
        }
        let mut views = BTreeMap::new();
        read_into(&mut views, device, page, ever.iter()).await?;
        // So does a mark on somebody whom a text names, since that line is then left out.
        for entry in person.entries.iter().chain(&former) {
            let texts = if entry.source == Source::Guest { entry.texts() } else { views[&entry.id.record].texts() };
            marks
                .extend(texts.iter().filter(|text| !entry.names.contains(text)).flat_map(|text| screen.marks_in(text)));
        }
        graph.look_up(device, marks.clone()).await?;
        let marks = marks.iter().flat_map(|id| graph.circle(id)).filter(|id| !ever.contains(id));
        let marks: Vec<_> = marks.filter_map(|id| graph.known(id).cloned()).collect();
        let acts = Vec::from_iter(ever.iter().filter_map(|id| erasures.times.get(id)).flatten().copied());
        read_into(&mut views, device, page, marks.iter().map(|entry| &entry.id)).await?;
        take_twins_corrections(&mut person, &mut views, now);
        let (fleet, claims) = (fleet_mark(device), device.handle.claims());
        let edition = (claims.role == Role::Shelter).then(|| Edition {
            fleet: u64::from_str_radix(&fleet, 16).expect("a fleet's mark is 12 hex digits"),
            updates: views.values().map(|view| u64::from(view.version.updates)).sum::<u64>() + acts.len() as u64,
        });
        let mut dossier = Self { person, former, views, latest_at: 0, revised: 0, edition, fleet, now };

        let all = dossier.person.entries.iter().chain(&dossier.former).chain(&marks);
        dossier.revised = all.map(|entry| dossier.revised_at(entry)).chain(acts).max().unwrap_or_default();
        let is_rejected = |entry: &&Entry| graph.neighbours(&entry.id).any(|other| own.contains(other));
        let earlier = dossier.noted().filter(|entry| !dossier.is_latest(entry));
        let earlier = earlier.chain(dossier.former.iter().filter(is_rejected).filter(|entry| !is_bare(entry)));
        let earlier = earlier.filter(|entry| has_news(entry)).map(|entry| entry.at.min(now) + 1);
        let latest = dossier.noted().filter(|entry| dossier.is_latest(entry)).map(|entry| dossier.placed_at(entry));
        dossier.latest_at = earlier.chain(latest).max().unwrap_or_default();
        Ok(dossier)
    }

    fn view(&self, entry: &Entry) -> &RecordView {
        &self.views[&entry.id.record]
    }

    /// When an entry's record was last changed, here or before it was imported. Importing it is no change, unless it had
    /// no date. A wrong clock can put this in the future, where it must stay, or else it would fall when that is put right.
    fn revised_at(&self, entry: &Entry) -> i64 {
        let (view, imports) = (self.view(entry), imports_of(self.view(entry)));
        let Some(version) = Version::of(view).time().filter(|_| entry.imported.is_some()) else { return view.age.at };
        let values = view.fields.values().flatten();
        let (imported, local): (Vec<_>, Vec<_>) = values.partition(|it| it.by.is_some_and(|by| imports.contains(&by)));
        let since = Some(view.age.at).filter(|latest| imported.iter().all(|value| value.at < *latest));
        local.iter().map(|value| value.at).chain(since).fold(version, i64::max)
    }

    /// As a `source_date`, which is never in the future.
    fn date(&self, time: i64) -> String {
        rfc_3339(time.min(self.now))
    }

    /// When an entry got its status, or a later place.
    fn placed_at(&self, entry: &Entry) -> i64 {
        let view = self.view(entry);
        let places = view
            .fields
            .get("place")
            .filter(|_| entry.source != Source::Guest && !entry.is_as_filed && !is_as_imported(view, "place"));
        let is_later = |place: &&ValueView| view.values("status").all(|status| status.by != place.by);
        places.into_iter().flatten().filter(is_later).map(|place| place.at).fold(entry.at, i64::max).min(self.now)
    }

    fn is_latest(&self, entry: &Entry) -> bool {
        has_news(entry) && self.person.latest().iter().any(|latest| latest.id == entry.id)
    }

    fn distinct(&self) -> impl Iterator<Item = &Entry> {
        self.person.entries.iter().filter(|entry| !self.person.is_duplicate(entry))
    }

    /// The entries that have a note. An imported person is missing without one, unless something says otherwise.
    fn noted(&self) -> impl Iterator<Item = &Entry> {
        let is_contradicted = self.distinct().chain(&self.former).any(|entry| has_news(entry) && !is_bare(entry));
        self.distinct().filter(move |entry| !is_bare(entry) || (is_contradicted && self.is_latest(entry)))
    }

    /// Whether a sighting has always been filed under the record that it is about.
    fn is_an_answer(&self, entry: &Entry) -> bool {
        entry.about.is_some_and(|about| self.person.entries.iter().any(|other| other.id == about.into()))
    }

    /// The entries that become PFIF people, each under its id.
    fn heads(&self, download: &mut Download) -> BTreeMap<String, &Entry> {
        let mut heads: Vec<_> = self.distinct().filter(|entry| entry.source == Source::Report).collect();
        if heads.is_empty() {
            let sightings = self.distinct().filter(|entry| entry.source == Source::Sighting);
            heads.extend(sightings.min_by_key(|entry| (self.is_an_answer(entry), &entry.id)));
        }
        heads.into_iter().rev().filter_map(|head| Some((self.id_of(head, download)?, head))).collect()
    }

    /// Nothing if a foreign id has not arrived. Under an id of ours, another system would take them for a second person.
    fn id_of(&self, head: &Entry, download: &mut Download) -> Option<String> {
        if head.source != Source::Report || !head.is_from_pfif() {
            return Some(format!("{OUR_DOMAIN}{}", head.id));
        }
        let id = self.view(head).value(FOREIGN_ID).map(text);
        // A final erasure destroys a long id, so it will never arrive.
        if id.is_none() && !head.is_erased {
            download.lacks(Lack::People, head.id.record);
        }
        id
    }

    /// Withdraws the dossier's one entry. It looks the same whether they are withheld or their source has deleted them.
    fn placeholder(&self, download: &mut Download) -> Option<Element> {
        let entry = &self.person.entries[0];
        let is_merged = entry.imported.as_ref().is_some_and(|it| it.is_merged);
        Some(self.withdrawn(entry, self.id_of(entry, download)?, if is_merged { 0 } else { LONG_AGO }))
    }

    fn withdrawn(&self, entry: &Entry, id: String, expiry: i64) -> Element {
        let mut person = Element { is_placeholder: true, ..self.begin(entry, false, false) };
        person.set("person_record_id", id);
        person.set("source_date", self.date(self.revised));
        person.set("expiry_date", rfc_3339(expiry));
        person.extra.is_only_seen = entry.source == Source::Sighting;
        person
    }

    fn elements(&self, written: &BTreeSet<RecordId>, download: &mut Download) -> Vec<Element> {
        let is_new = |entry: &Entry| !written.contains(&entry.id.record);
        let (heads, mut elements) = (self.heads(download), Vec::new());
        for (id, head) in &heads {
            elements.extend(is_new(head).then(|| self.person(id, head)));
            let mut ids = BTreeSet::new();
            let notes = self.noted().map(|entry| (entry, self.note(entry, id, head)));
            let retractions = self.former.iter().filter(|entry| !is_bare(entry));
            for (entry, note) in notes.chain(retractions.map(|entry| (entry, self.retraction(entry, id, head)))) {
                let is_wanted = is_new(head) || (is_new(entry) && !note.extra.is_retracted);
                elements.extend((ids.insert(note.get("note_record_id").to_owned()) && is_wanted).then_some(note));
            }
        }
        for entry in self.distinct().filter(|entry| is_new(entry)) {
            if self.is_partial(entry) && !heads.is_empty() {
                download.lacks(Lack::Details, entry.id.record);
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
        element.set("entry_date", rfc_3339(self.now));
        element.extra.revised = Some(self.revised);
        element.extra.edition = self.edition;
        element.extra.fleet = Some(self.fleet.clone());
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
        person.set("source_date", date.map_or_else(|| self.date(self.revised_at(head)), rfc_3339));
        // An expiry that has passed was written by a device that had no say in it.
        person.set(
            "expiry_date",
            instant(&field(view, EXPIRES)).filter(|&at| at > self.now).map(rfc_3339).unwrap_or_default(),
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

        let is_disputed = is_latest && self.person.status() == DISPUTED;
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
        note.set("source_date", self.date(self.revised));
        note.set("author_name", say!("product"));
        note.set("text", say!("exchange.retracted"));
        note.extra.is_retracted = true;
        note
    }
}

/// Adds the whole records of these entries, starting from the summaries on `page` where it has them.
async fn read_into(
    views: &mut BTreeMap<RecordId, RecordView>,
    device: &Device,
    page: &BTreeMap<RecordId, RecordView>,
    entries: impl Iterator<Item = &EntryId>,
) -> Outcome<()> {
    for record in BTreeSet::from_iter(entries.map(|id| id.record).filter(|record| !views.contains_key(record))) {
        let view = match page.get(&record) {
            Some(summary) => device.filled_in(summary.clone(), |_| true).await?,
            None => device.unscreened().read(record).await?.ok_or_else(Problem::no_answer)?,
        };
        views.insert(record, view);
    }
    Ok(())
}

/// Only one import of a person or a note is exported, so it takes on what staff have corrected in the others.
fn take_twins_corrections(person: &mut Person, views: &mut BTreeMap<RecordId, RecordView>, now: i64) {
    let all = person.entries.clone();
    for entry in person.entries.iter_mut().filter(|entry| all.iter().any(|twin| twin.is_twin_of(entry))) {
        let mut view = views[&entry.id.record].clone();
        for field in ["name", "age", "sex", "description", "text", "contact"] {
            let twins =
                all.iter().filter(|it| it.id == entry.id || it.is_twin_of(entry)).map(|it| &views[&it.id.record]);
            let corrected = twins.filter(|twin| !is_as_imported(twin, field));
            let values: Vec<_> =
                corrected.flat_map(|twin| twin.fields.get(field).cloned().unwrap_or_default()).collect();
            view.fields.extend((!values.is_empty()).then(|| (field.into(), values)));
        }
        if let Some(corrected) = Entry::even_if_expired(entry.id.clone(), &view, now) {
            (entry.name, entry.ages, entry.sex) = (corrected.name, corrected.ages, corrected.sex);
        }
        views.insert(view.id, view);
    }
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

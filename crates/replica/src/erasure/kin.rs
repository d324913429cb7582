//! Which entries are an erased person's, by [`People`]'s rule and this device's copies of the records.
//!
//! Nearly every entry is told from an erased person's by following its own links. Only if those lead to a named entry is
//! everything that was ever tied to it read, and sorted into people.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use floodline_api::{
    COPY_OF, EntryId, IMPORT_KEY, Kind, Link, People, Place, RecordView, TellingKeys, Ties, copy_keys, is_a_copy_key,
    name_print,
};
use floodline_membership::erasures::{Erasures, Order};
use floodline_record::{Record, RecordId};

use crate::client::Presenter;
use crate::index::Mentions;

/// What one entry's record says of who it is.
#[derive(Default)]
struct Node {
    is_report: bool,
    links: BTreeMap<EntryId, Link>,
    import_key: Option<String>,
    copy_of: Option<EntryId>,
}

/// Some entries that were ever tied together, by any route.
#[derive(Default)]
struct Circle {
    /// Each entry, with a number that stands for its person.
    people: BTreeMap<EntryId, usize>,
    /// Each straggler, with the entry that it was made as.
    stragglers: BTreeMap<EntryId, EntryId>,
}

type Copies = BTreeMap<EntryId, Vec<EntryId>>;

pub(super) struct Kin<'a> {
    presenter: &'a Presenter<'a>,
    erasures: &'a Erasures,
    views: BTreeMap<RecordId, Option<Rc<RecordView>>>,
    /// For each roster, the copies of each of its guests.
    copies: BTreeMap<RecordId, Copies>,
    circles: BTreeMap<EntryId, Rc<Circle>>,
    /// The entries whose own links lead to no named entry.
    unrelated: BTreeSet<EntryId>,
}

/// The keys under which a record was imported. A handheld's edit gives it none, since that would let it hide the record.
fn import_keys(view: &RecordView) -> impl Iterator<Item = &str> {
    let keys = view.values(IMPORT_KEY).filter(|key| key.by_shelter || key.by.is_some_and(|by| view.is_create(by)));
    keys.filter_map(|key| key.value.as_str())
}

impl<'a> Kin<'a> {
    pub fn new(presenter: &'a Presenter<'a>) -> Self {
        let (views, copies, circles, unrelated) = Default::default();
        Self { presenter, erasures: &presenter.membership.erasures, views, copies, circles, unrelated }
    }

    fn record(&self, id: RecordId) -> Option<Record> {
        let local = &self.presenter.local;
        local.own_copy(id).or_else(|| local.log.index().get(local.disk, id))
    }

    fn view(&mut self, id: RecordId) -> Option<Rc<RecordView>> {
        if !self.views.contains_key(&id) {
            let view = self.record(id).map(|record| Rc::new(self.presenter.summary(id, &record)));
            self.views.insert(id, view);
        }
        self.views[&id].clone()
    }

    /// A view that is being screened is the latest, but a hit's has only one of its roster's guests.
    fn adopt(&mut self, view: &RecordView) {
        if self.presenter.local.has_cache() {
            self.views.insert(view.id, Some(Rc::new(view.clone())));
            self.copies.remove(&view.id);
        }
    }

    fn linked_to(&self, entry: &EntryId) -> BTreeSet<EntryId> {
        let local = &self.presenter.local;
        local.log.index().linked_to(local.disk, entry)
    }

    /// The named entries that have this among their traces.
    fn named_with(&self, trace: &str) -> Vec<EntryId> {
        let entries = self.erasures.orders_naming(&EntryId::imported_as(trace)).flat_map(|order| &order.entries);
        entries.filter(|(_, traces)| traces.contains(trace)).map(|(entry, _)| entry.clone()).collect()
    }

    /// Whether an erasure names this entry or key, or it is a straggler. A key is hidden with any entry that has it.
    pub fn hides(&mut self, entry: &EntryId) -> bool {
        match entry {
            _ if self.erasures.hides(entry) => true,
            key if key.is_a_key() => self.linked_to(key).iter().any(|bearer| self.erasures.hides(bearer)),
            _ => self.leads_to_a_named_entry(vec![entry.clone()]) && self.circle(entry).stragglers.contains_key(entry),
        }
    }

    /// As `hides`, for a record that is about to be shown.
    pub fn hides_record(&mut self, view: &RecordView) -> bool {
        let id = EntryId::from(view.id);
        if self.erasures.hides(&id) {
            return true;
        }
        let subjects = Link::all_of(&id, view).into_iter().filter(|(_, link)| link.is_answer).map(|(it, _)| it);
        let is_related = import_keys(view).any(|key| self.erasures.hides(&EntryId::imported_as(key)))
            || self.leads_to_a_named_entry(subjects.collect());
        if is_related {
            self.adopt(view);
        }
        is_related && self.circle(&id).stragglers.contains_key(&id)
    }

    /// The fields of a roster's hidden guests, each with the traces by which an import knows them.
    pub fn hidden_guests(&mut self, view: &RecordView) -> BTreeMap<String, BTreeSet<String>> {
        let mut hidden = self.erasures.hidden_guests(view.id);
        let (mut guests, mut related) = (view.guests_ever(), Vec::new());
        guests.retain(|guest| self.erasures.has_named_guests() && !hidden.contains_key(guest));
        let camp = guests.first().map(|_| Place::of(view).camp).unwrap_or_default();
        for guest in guests {
            let keys = copy_keys(view, &camp, &guest);
            if keys.iter().any(|key| self.erasures.hides(&EntryId::imported_as(key))) {
                related.push((guest, keys));
            }
        }
        if !related.is_empty() {
            self.adopt(view);
        }
        for (guest, mut traces) in related {
            if self.circle(&guest).stragglers.contains_key(&guest) {
                let field = guest.guest_field().unwrap_or_default();
                let values =
                    view.values(&field).map(|it| &it.value).chain(view.left_as.get(&field).into_iter().flatten());
                traces.extend(values.filter_map(|it| it["name"].as_str()).map(|name| name_print(view.id, name)));
                hidden.insert(guest, traces);
            }
        }
        hidden.into_iter().filter_map(|(guest, traces)| Some((guest.guest_field()?, traces))).collect()
    }

    /// Whether any of these entries is named, or may have been made as one that is. It reads no roster.
    fn leads_to_a_named_entry(&mut self, mut next: Vec<EntryId>) -> bool {
        let mut reached = BTreeSet::new();
        while let Some(entry) = next.pop() {
            if self.unrelated.contains(&entry) || !reached.insert(entry.clone()) {
                continue;
            } else if self.erasures.hides(&entry) || self.circles.contains_key(&entry) {
                return true;
            }
            match &entry.guest {
                _ if entry.is_a_key() => next.extend(self.linked_to(&entry)),
                Some(guest) if self.erasures.has_named_guest(guest) => return true,
                Some(_) => {
                    let twin_rosters = self.linked_to(&entry.record.into());
                    if twin_rosters.iter().any(|roster| !self.erasures.hidden_guests(roster.record).is_empty()) {
                        return true;
                    }
                }
                None => {
                    let links = self.record(entry.record).map(|it| Mentions::in_record(entry.record, &it).links);
                    next.extend(links.into_iter().flatten().filter(|(from, _)| *from == entry).map(|(_, to)| to));
                }
            }
        }
        self.unrelated.extend(reached);
        false
    }

    /// The keys that an entry shares with its copies, if it is an imported guest.
    pub fn copy_keys(&mut self, entry: &EntryId) -> BTreeSet<String> {
        let view = entry.guest.as_ref().and_then(|_| self.view(entry.record));
        view.map(|view| copy_keys(&view, &Place::of(&view).camp, entry)).unwrap_or_default()
    }

    /// The guests on a guest's roster whose ids begin with theirs and a slash.
    pub fn guests_under(&mut self, entry: &EntryId) -> BTreeSet<EntryId> {
        let view = entry.guest.as_ref().and_then(|_| self.view(entry.record));
        let (mut guests, own) = (view.map(|view| view.guests_ever()).unwrap_or_default(), entry.mark(""));
        guests.retain(|other| other != entry && other.mark("").starts_with(&own));
        guests
    }

    /// The copy keys of each of a roster's guests. An order still has those of a guest who has been destroyed.
    fn keys_on(&mut self, roster: RecordId) -> BTreeMap<EntryId, BTreeSet<String>> {
        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        if let Some(view) = self.view(roster) {
            let camp = Place::of(&view).camp;
            keys.extend(view.guests_ever().into_iter().map(|guest| (guest.clone(), copy_keys(&view, &camp, &guest))));
        }
        for (guest, traces) in self.erasures.hidden_guests(roster) {
            let ordered = Vec::from_iter(traces.into_iter().filter(|trace| is_a_copy_key(trace)));
            // An order of release 0.3.0 has none, so it hides no copy, and must not list one as hidden.
            if ordered.is_empty() {
                keys.remove(&guest);
            } else {
                keys.entry(guest).or_default().extend(ordered);
            }
        }
        keys
    }

    fn copies_of(&mut self, guest: &EntryId) -> Vec<EntryId> {
        if !self.copies.contains_key(&guest.record) {
            let mut keys = self.keys_on(guest.record);
            let named = keys.values().flatten().flat_map(|key| self.named_with(key));
            let rosters = BTreeSet::from_iter(named.chain(self.linked_to(&guest.record.into())).map(|it| it.record));
            rosters.into_iter().filter(|&it| it != guest.record).for_each(|it| keys.extend(self.keys_on(it)));
            let mut copies = Copies::new();
            TellingKeys::of(&keys)
                .copies()
                .into_iter()
                .for_each(|(one, other)| copies.entry(one).or_default().push(other));
            self.copies.insert(guest.record, copies);
        }
        self.copies[&guest.record].get(guest).cloned().unwrap_or_default()
    }

    fn node(&mut self, id: &EntryId) -> Node {
        let (view, mut node) = (self.view(id.record), Node::default());
        let mut copies = if id.guest.is_some() { self.copies_of(id) } else { Vec::new() };
        if let Some(view) = &view {
            node.links = Link::all_of(id, view);
            if id.guest.is_none() {
                node.is_report = matches!(view.kind, Some(Kind::Person) | None);
                node.import_key = view.value(IMPORT_KEY).and_then(|key| key.as_str()).map(String::from);
                node.copy_of = view.value(COPY_OF).and_then(|original| original[0].as_str()?.parse().ok());
                copies.extend(import_keys(view).flat_map(|key| self.named_with(key)));
            }
        }
        // Only its order can say whose an entry is that is not here, or that release 0.3.0 has destroyed with its links.
        let own = id.mark("");
        let has_marks = |view: &Rc<RecordView>| view.fields.keys().any(|field| field.starts_with(&own));
        let is_here = |view: &Rc<RecordView>| has_marks(view) || id.guest_field().is_some_and(|it| view.has_guest(&it));
        for order in self.erasures.orders_naming(id).filter(|_| !view.as_ref().is_some_and(is_here)) {
            copies.extend(order.entries.keys().cloned());
            let traces = order.entries.get(id).filter(|_| id.guest.is_none());
            node.import_key = node.import_key.or(traces.and_then(|keys| keys.first().cloned()));
        }
        copies
            .into_iter()
            .filter(|copy| copy != id)
            .for_each(|copy| node.links.entry(copy).or_default().is_copy = true);
        node
    }

    fn circle(&mut self, start: &EntryId) -> Rc<Circle> {
        if let Some(circle) = self.circles.get(start) {
            return circle.clone();
        }
        let (mut nodes, mut pairs, mut next) = (BTreeMap::new(), Vec::new(), vec![start.clone()]);
        while let Some(id) = next.pop() {
            if nodes.contains_key(&id) {
                continue;
            }
            let (node, mut others) = (self.node(&id), self.linked_to(&id));
            for (other, _) in node.links.iter().filter(|(_, link)| link.ties()) {
                match other.guest.as_deref().filter(|_| other.is_a_key()) {
                    Some(key) => others.extend(self.named_with(key)),
                    None => _ = others.insert(other.clone()),
                }
            }
            // The index finds the records with a named entry's import key even after that entry has lost it.
            others.extend(node.import_key.iter().flat_map(|key| self.linked_to(&EntryId::imported_as(key))));
            next.extend(others.iter().cloned());
            pairs.extend(others.into_iter().map(|other| (id.clone(), other)));
            nodes.insert(id, node);
        }
        let ties = nodes.iter().map(|(id, Node { is_report, links, import_key, copy_of })| Ties {
            id,
            is_report: *is_report,
            links,
            import_key: import_key.as_deref(),
            copy_of: copy_of.as_ref(),
        });
        let people = People::sort(ties, pairs.iter().filter(|(a, b)| a != b).map(|(a, b)| (a, b)));
        let stragglers = people.stragglers(|entry| self.erasures.hides(entry));
        let circle = Rc::new(Circle {
            people: people.iter().map(|(id, person)| (id.clone(), person)).collect(),
            stragglers: stragglers.into_iter().map(|(id, of)| (id.clone(), of.clone())).collect(),
        });
        self.circles.extend(nodes.into_keys().map(|id| (id, circle.clone())));
        circle
    }

    /// The stragglers of an order's people, each with the entry that it was made as.
    pub fn stragglers_of(&mut self, order: &Order) -> BTreeMap<EntryId, EntryId> {
        let mut stragglers = BTreeMap::new();
        for named in order.entries.keys() {
            let circle = self.circle(named);
            let own = circle.stragglers.iter().filter(|(id, _)| circle.people[*id] == circle.people[named]);
            stragglers.extend(own.map(|(id, of)| (id.clone(), of.clone())));
        }
        stragglers
    }

    /// An order's entries, and every other whose showing it may bear on.
    pub fn ever_tied_to(&mut self, order: &Order) -> BTreeSet<EntryId> {
        let mut tied = BTreeSet::new();
        for named in order.entries.keys() {
            if !tied.contains(named) {
                tied.extend(self.circle(named).people.keys().cloned());
            }
        }
        tied
    }

    /// Two of an order's entries that a verdict keeps apart, directly or through their other entries.
    /// Entries that nobody has ever tied or compared may be erased together.
    pub fn two_people_among<T>(&mut self, entries: &BTreeMap<EntryId, T>) -> Option<[EntryId; 2]> {
        for entry in entries.keys() {
            let (circle, links) = (self.circle(entry), self.node(entry).links);
            let is_apart = |other: &&EntryId| {
                circle.people.get(other).is_some_and(|person| *person != circle.people[entry])
                    || links.get(other).is_some_and(|link| link.says_different)
            };
            if let Some(other) = entries.keys().find(is_apart) {
                return Some([entry.clone(), other.clone()]);
            }
        }
        None
    }
}

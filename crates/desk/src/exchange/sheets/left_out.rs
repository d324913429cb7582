//! What a row that is left out still does. A request for "do not disclose" protects its person, and a death or text that
//! was not understood keeps them from being called alive.
//!
//! These go on the entries that have the row's name. If there are none, a request or a death gets a sighting of its own,
//! with no status and no place, which covers whoever is entered under that name later. A PFIF element also reaches its person
//! by their id, so it needs no name.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Create, Edit, EntryId, Kind, RecordId, RecordView, Request, SAME, WITHHELD, WITHHELD_AS};
use floodline_names::Agreement;
use floodline_sheets::{Flaw, Row, Sheet, comparable, one_line};
use serde_json::{Value, json};

use super::cells::digest;
use super::people::{ASKED_TO_WITHHOLD, elements};
use super::plan::Fields;
use super::{people, rows, stay};
use crate::age::Age;
use crate::device::{Extent, Purpose};
use crate::entry::Entry;
use crate::exchange::Import;
use crate::exchange::pfif::{Element, our_status, source_of};
use crate::exchange::understanding::{Reader, unread_in};
use crate::fields::seen;
use crate::imported::import_key;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::problem::Outcome;
use crate::unread::{Clearing, Unread};

/// What a row says that must outlast it, and of whom, as far as the row can be read.
#[derive(Clone, Default)]
pub struct Facts {
    pub line: u64,
    /// For a PFIF element: the key of its person's id, or their record if the id is one of this fleet's.
    person: Vec<EntryId>,
    name: String,
    age: String,
    sex: &'static str,
    withholds: bool,
    is_dead: bool,
    /// The whole row, if it tells of a death or has text that is neither understood nor cleared.
    unread: Unread,
    /// The lines of the file that could be of the same person.
    namesakes: Vec<u64>,
}

#[derive(Debug, Default)]
pub struct Honoured {
    marked: BTreeSet<EntryId>,
    pub remarks: Vec<(u64, String)>,
    pub waiting: Vec<(String, Unread)>,
}

impl Facts {
    fn ages(&self) -> Age {
        Age::of([Value::from(&*self.age)].iter())
    }

    fn person(row: Row, now: i64) -> Self {
        let name = rows::name(row).unwrap_or_default();
        Self { line: row.line(), name, age: rows::age(row, now), sex: rows::sex(row), ..Self::default() }
    }

    /// Who a PFIF person is.
    pub fn pfif_person(person: &Element) -> Self {
        let name = match person.get("full_name").lines().next() {
            Some(name) => name.into(),
            None => one_line(&format!("{} {}", person.get("given_name"), person.get("family_name"))),
        };
        let sex =
            [("female", "f"), ("male", "m")].into_iter().find(|it| it.0 == person.get("sex")).unwrap_or_default().1;
        Self { line: person.line, name, age: person.get("age").into(), sex, ..Self::default() }
    }

    /// The facts of a PFIF person or note, if it has any. `who` is its person, as far as the file has described them.
    pub fn of_element(element: &Element, who: Self, code: &str, import: &Import) -> Option<Self> {
        let (id, status) = (element.get("person_record_id"), element.get("status"));
        let is_dead = our_status(&status.to_lowercase()) == "dead" || stay::may_tell_of_a_death(status);
        let unread = unread_in(element, element.get("text"), code);
        let waits = unread.marks(&RecordId::default().into(), None, &import.clearing).1.is_some();
        let text = one_line(&format!("{status} {}", unread.to_text()));
        let key = (!id.is_empty()).then(|| EntryId::imported_as(&import_key(false, id)));
        ((is_dead || waits) && !element.extra.is_retracted).then(|| Self {
            line: element.line,
            person: key.into_iter().chain(source_of(id)).collect(),
            is_dead,
            unread: Unread::left_out(code, element.line, source_of_element(element), &text),
            ..who
        })
    }

    /// The entries that these facts are about, with their records.
    async fn entries(&self, import: &Import) -> Outcome<Vec<(Entry, RecordView)>> {
        let (Import { device, now, .. }, mut entries) = (import, BTreeMap::new());
        let hits = if self.name.is_empty() {
            Vec::new()
        } else {
            device.agreeing(&self.name, Agreement::Same, Extent::All, Purpose::Showing).await?.hits
        };
        for hit in hits {
            let entry =
                Entry::of_hit(&hit, *now).filter(|it| it.could_be(self.ages(), self.sex, YEARS_OUT_FOR_A_STRANGER));
            entries.extend(entry.zip(hit.summary).map(|it| (it.0.id.clone(), it)));
        }
        let (keys, own): (Vec<_>, Vec<_>) = self.person.iter().cloned().partition(EntryId::is_a_key);
        let imported = if keys.is_empty() { BTreeSet::new() } else { device.links(keys).await?.pairs };
        for id in imported.into_iter().map(|pair| pair.1).chain(own) {
            let Some(view) = device.read(id.record).await? else { continue };
            // Another person's note may name this one as a duplicate.
            let entry =
                Entry::new(id.clone(), &view, *now).filter(|it| it.about.is_none() || self.person.contains(&id));
            entries.extend(entry.map(|entry| (id, (entry, view))));
        }
        Ok(entries.into_values().filter(|(entry, _)| !entry.expired).collect())
    }

    fn mark(&self) -> [(&'static str, Value); 3] {
        [(WITHHELD, json!(true)), (ASKED_TO_WITHHOLD, json!(true)), (WITHHELD_AS, json!([self.name]))]
    }

    fn stand_in(&self, marks: Fields) -> Request {
        let texts =
            [("name", &*self.name), ("age", &self.age), ("sex", self.sex), ("text", &say!("exchange.stand_in"))];
        let texts = texts.map(|(field, text)| (field, Value::from(text))).into_iter().filter(|it| it.1 != "");
        let fields = texts.chain(self.mark().into_iter().filter(|_| self.withholds)).map(|it| (it.0.into(), it.1));
        let links = self.person.iter().map(|person| (format!("{SAME}{person}"), true.into()));
        let fields = fields.chain(marks).chain(links).collect();
        Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })
    }
}

/// Stands for what a PFIF element says, whatever its dates are and whether or not it has an id.
pub fn source_of_element(element: &Element) -> [u32; 2] {
    let said = ["status", "text", "description"].map(|field| element.get(field)).join("\t");
    [digest(element.get("person_record_id")), digest(&said)]
}

fn is_in_this_table(row: &Row) -> bool {
    !matches!(row.flaw(), Some(Flaw::OtherTable { .. }))
}

/// The facts of each row that has any, in case it is left out.
pub fn read(sheet: &Sheet, reader: &Reader, import: &Import) -> Vec<Facts> {
    let facts = |row: Row| {
        let is_dead = match sheet.wants("left") {
            true => stay::read(row, None, import.now).is_ok_and(|stay| stay.is_dead),
            false => people::status(row, import.now) == Ok(Some("dead")),
        };
        let may_be_dead = ["status", "died"].iter().any(|it| stay::may_tell_of_a_death(row.text(it)));
        let waits = || reader.unread(row).marks(&RecordId::default().into(), None, &import.clearing).1.is_some();
        let (is_unread, withholds) = (is_dead || may_be_dead || waits(), rows::is_withheld(row));
        let text = || one_line(&Vec::from_iter(row.cells().map(|it| it.1)).join(", "));
        let unread = is_unread.then(|| Unread::left_out(&reader.import, row.line(), rows::source(row), &text()));
        (is_unread || withholds).then(|| Facts {
            withholds,
            is_dead,
            unread: unread.unwrap_or_default(),
            ..Facts::person(row, import.now)
        })
    };
    let mut all = Vec::from_iter(sheet.rows().filter(is_in_this_table).filter_map(facts));
    let asking = all.iter().enumerate().filter(|(_, it)| it.withholds || it.is_dead);
    let by_name: BTreeMap<_, _> = asking.map(|(at, it)| (comparable(&it.name), at)).collect();
    for other in sheet.rows().take_while(|_| !by_name.is_empty()).map(|row| Facts::person(row, import.now)) {
        if let Some(facts) = by_name.get(&comparable(&other.name)).map(|&at| &mut all[at])
            && facts.ages().is_within(YEARS_OUT_FOR_A_STRANGER, other.ages())
            && (facts.sex == other.sex || facts.sex.is_empty() || other.sex.is_empty())
        {
            facts.namesakes.push(other.line);
        }
    }
    all
}

/// The same for Person Finder's CSV, in which every row that asks for "do not disclose" is left out.
pub fn read_person_finders(sheet: &Sheet) -> Vec<Facts> {
    let facts = |person: Element| Facts { withholds: true, ..Facts::pfif_person(&person) };
    let asking = sheet.rows().filter(is_in_this_table).filter(|&row| rows::is_withheld(row));
    asking.filter_map(|row| elements(row).into_iter().next()).map(facts).collect()
}

/// Stores the facts of each line that was `left_out`. An entry gets each only once, so importing the file again undoes no
/// lifting and no clearing. If the run `is_dry`, nothing is written.
pub async fn honour(import: &Import, all: &[Facts], left_out: &BTreeSet<u64>, is_dry: bool) -> Outcome<Honoured> {
    let (mut honoured, uncleared) = (Honoured::default(), Clearing::default());
    for facts in all.iter().filter(|it| left_out.contains(&it.line)) {
        let Facts { line, name, person, withholds, unread, namesakes, .. } = facts;
        let mut is_here = namesakes.iter().any(|line| !left_out.contains(line));
        let (mut is_protected, mut writes, mut waits) = (is_here, Vec::new(), None);
        for (entry, view) in &facts.entries(import).await? {
            let is_new =
                *withholds && !entry.is_withheld() && !view.fields.contains_key(&entry.id.mark(ASKED_TO_WITHHOLD));
            (is_here, is_protected) = (true, is_protected || is_new || entry.is_withheld());
            let (mut set, waiting) = unread.marks(&entry.id, Some(view), &uncleared);
            waits = waits.or(waiting.map(|unread| (entry.title(), unread)));
            set.extend(facts.mark().into_iter().filter(|_| is_new).map(|(mark, value)| (entry.id.mark(mark), value)));
            if !set.is_empty() {
                let seen = Some(seen(view, |field| is_new && field.starts_with(&entry.id.mark(WITHHELD))));
                writes.push(Request::Edit(view.id, Edit { set, seen, ..Edit::default() }));
                honoured.marked.insert(entry.id.clone());
            }
        }
        let is_identified = !name.is_empty() || !person.is_empty();
        if !is_here && is_identified && (*withholds || facts.is_dead) {
            let (marks, waiting) = unread.marks(&RecordId::default().into(), None, &uncleared);
            (is_protected, waits) = (true, waiting.map(|unread| (name.clone(), unread)));
            writes.push(facts.stand_in(marks));
        }
        if !is_dry {
            import.device.write_all(writes).await.into_iter().collect::<Outcome<Vec<_>>>()?;
        }
        honoured.waiting.extend(waits);
        let remark = match is_protected {
            true => say!("exchange.withheld_anyway", name = name),
            false => say!("exchange.not_withheld"),
        };
        honoured.remarks.extend(withholds.then_some((*line, remark)));
    }
    Ok(honoured)
}

impl Honoured {
    pub fn report(self, import: &Import) {
        self.remarks.into_iter().for_each(|(line, remark)| import.remark(line, remark));
        self.waiting.into_iter().for_each(|(name, unread)| import.list_waiting(&name, unread, true));
    }
}

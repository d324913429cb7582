//! A row that asks for "do not disclose" protects its person even if the row is left out.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, EntryId, Request, WITHHELD, WITHHELD_AS};
use floodline_names::{Agreement, compare};
use floodline_sheets::{Flaw, Row, Sheet, comparable, one_line};
use serde_json::{Value, json};

use super::people::{ASKED_TO_WITHHOLD, elements};
use super::rows;
use crate::age::Age;
use crate::entry::Entry;
use crate::exchange::Import;
use crate::exchange::pfif::Element;
use crate::fields::seen;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::problem::Outcome;

/// Who has refused disclosure, as far as their row can be read.
pub struct Refusal {
    line: u64,
    name: String,
    age: Age,
    sex: &'static str,
    /// The lines of the file that could be of the same person.
    namesakes: Vec<u64>,
}

#[derive(Debug, Default)]
pub struct Honoured {
    marked: BTreeSet<EntryId>,
    pub remarks: Vec<(u64, String)>,
}

impl Refusal {
    fn new(line: u64, name: String, age: &str, sex: &'static str) -> Self {
        Self { line, name, age: Age::of([Value::from(age)].iter()), sex, namesakes: Vec::new() }
    }
}

fn asking(sheet: &Sheet) -> impl Iterator<Item = Row<'_>> {
    sheet.rows().filter(|&row| rows::is_withheld(row) && !matches!(row.flaw(), Some(Flaw::OtherTable { .. })))
}

pub fn read(sheet: &Sheet, now: i64) -> Vec<Refusal> {
    let person =
        |row: Row| Refusal::new(row.line(), rows::name(row).unwrap_or_default(), &rows::age(row, now), rows::sex(row));
    let mut refusals: Vec<_> = asking(sheet).map(person).collect();
    let by_name: BTreeMap<_, _> = refusals.iter().enumerate().map(|(at, it)| (comparable(&it.name), at)).collect();
    for other in sheet.rows().take_while(|_| !by_name.is_empty()).map(person) {
        if let Some(refusal) = by_name.get(&comparable(&other.name)).map(|&at| &mut refusals[at])
            && refusal.age.is_within(YEARS_OUT_FOR_A_STRANGER, other.age)
            && (refusal.sex == other.sex || refusal.sex.is_empty() || other.sex.is_empty())
        {
            refusal.namesakes.push(other.line);
        }
    }
    refusals
}

/// The same for Person Finder's CSV, in which every row that asks is left out.
pub fn read_person_finders(sheet: &Sheet) -> Vec<Refusal> {
    let refusal = |person: Element| {
        let name = match person.get("full_name").lines().next() {
            Some(name) => name.into(),
            None => one_line(&format!("{} {}", person.get("given_name"), person.get("family_name"))),
        };
        let sex =
            [("female", "f"), ("male", "m")].into_iter().find(|it| it.0 == person.get("sex")).unwrap_or_default().1;
        Refusal::new(person.line, name, person.get("age"), sex)
    };
    asking(sheet).filter_map(|row| elements(row).into_iter().next()).map(refusal).collect()
}

/// For each refusal on a line that was `left_out`, marks the entries of that very name which its own mark would have
/// covered. An entry is marked so only once, so importing the file again does not undo a lifting.
/// If the run `is_dry`, nothing is written.
pub async fn honour(
    import: &Import,
    refusals: &[Refusal],
    left_out: &BTreeSet<u64>,
    is_dry: bool,
) -> Outcome<Honoured> {
    let mut honoured = Honoured::default();
    for &Refusal { line, ref name, age, sex, ref namesakes } in refusals.iter().filter(|it| left_out.contains(&it.line))
    {
        let hits = if name.is_empty() { Vec::new() } else { import.device.matches(name).await?.hits };
        let mut is_protected = namesakes.iter().any(|line| !left_out.contains(line));
        for hit in hits.iter().filter(|hit| compare(name, &hit.name) == Agreement::Same) {
            let entry = Entry::of_hit(hit, import.now).filter(|it| it.could_be(age, sex, YEARS_OUT_FOR_A_STRANGER));
            let Some((entry, view)) = entry.zip(hit.summary.as_ref()) else { continue };
            let is_new = !entry.is_withheld() && !view.fields.contains_key(&entry.id.mark(ASKED_TO_WITHHOLD));
            is_protected |= is_new || entry.is_withheld();
            honoured.marked.extend(is_new.then(|| entry.id.clone()));
            if is_new && !is_dry {
                let marks = [(WITHHELD, json!(true)), (ASKED_TO_WITHHOLD, json!(true)), (WITHHELD_AS, json!([name]))];
                let edit = Edit {
                    set: marks.map(|(mark, value)| (entry.id.mark(mark), value)).into(),
                    seen: Some(seen(view, |field| field.starts_with(&entry.id.mark(WITHHELD)))),
                    ..Edit::default()
                };
                import.device.write_all(vec![Request::Edit(hit.record, edit)]).await.pop().transpose()?;
            }
        }
        let remark = match is_protected {
            true => say!("exchange.withheld_anyway", name = name),
            false => say!("exchange.not_withheld"),
        };
        honoured.remarks.push((line, remark));
    }
    Ok(honoured)
}

//! People from a sheet. A row of an ordinary sheet is one report or one sighting, and changes no other news.
//! Person Finder's CSV has PFIF's fields and ids, so its rows are imported as PFIF is.

use std::collections::BTreeMap;

use floodline_api::{CAMP, Edit, EntryId, IMPORT_KEY, Kind, RecordView, SEEN_AT, WITHHELD};
use floodline_sheets::{Row, Sheet, comparable, one_line};
use serde_json::Value;

use super::plan::{Decision, Fields, Write};
use super::{IMPORTED, Options, rows, wording};
use crate::device::Device;
use crate::entry::rfc_3339;
use crate::exchange::Fate;
use crate::exchange::pfif::{Element, our_status};
use crate::fields::{field, seen, text, values_here};
use crate::ids::fingerprint;
use crate::problem::{Outcome, Problem};

/// The desk's statuses, and what sheets call them. "Found" does not say whether somebody is alive, so it is not here.
const STATUSES: [(&str, &[&str]); 5] = [
    ("missing", &["missing", "not found", "still missing", "desaparecido", "desaparecida", "disparu", "disparue"]),
    ("alive", &["alive", "safe", "found alive", "found safe", "safe and well", "rescued", "evacuated", "vivo", "viva"]),
    ("injured", &["injured", "hurt", "hospitalised", "hospitalized", "in hospital", "herido", "herida"]),
    ("dead", &["dead", "deceased", "died", "found dead", "fallecido", "fallecida"]),
    ("reunited", &["reunited", "reunified"]),
];
/// What a row says that is not news of its person. A later list may have other texts here for the same row.
const DETAILS: [&str; 3] = ["text", "contact", "description"];

const UNNAMED: [&str; 4] = ["unknown", "unidentified", "unnamed", "desconocid"];

/// Each row's decision, given that none of the file is here yet.
pub fn plan<'a>(sheet: &'a Sheet, options: &'a Options, now: i64) -> impl Iterator<Item = Decision> + 'a {
    let mut alike = BTreeMap::<String, u32>::new();
    sheet.rows().map(move |row| {
        let (mut fields, what) = match row.flaw().map_or_else(|| record(row, options, now), |it| Err(wording::flaw(it)))
        {
            Ok(record) => record,
            Err(reason) => return Decision::left_out(row.line(), reason),
        };
        let digest = |names: &[&str]| {
            let texts: Vec<_> =
                names.iter().map(|&name| comparable(&fields.get(name).map(text).unwrap_or_default())).collect();
            fingerprint(texts.iter().map(String::as_str))
        };
        // An age that comes from a date of birth changes every year.
        let born = row.date("born").filter(|_| row.text("age").is_empty());
        let age = born.map_or_else(|| digest(&["age"]), |born| born.day.to_string());
        let news = age + &digest(&["name", "sex", "status", "place", CAMP, SEEN_AT, WITHHELD]);
        // Two bodies called "Unknown", or two families' reports that give only a common name, are not one person.
        let name = comparable(&text(&fields["name"]));
        let is_vague =
            !fields.contains_key("age") || !name.contains(' ') || UNNAMED.iter().any(|word| name.contains(word));
        let news = news + id(row) + &if is_vague { digest(&DETAILS) } else { String::new() };
        let mark = format!("{IMPORTED}/{}", &digest(&DETAILS)[..8]);
        let nth = alike.entry(news.clone()).and_modify(|nth| *nth += 1).or_default();
        fields.extend([(IMPORT_KEY.into(), fingerprint(["row", &news, &nth.to_string()]).into()), (mark, true.into())]);
        let kind = if fields["status"] == "missing" { Kind::Person } else { Kind::Sighting };
        Decision {
            line: row.line(),
            fate: Ok(Fate::Added),
            remark: Some(what),
            write: Some(Write::Create(kind, fields)),
        }
    })
}

/// The decision for a row whose record is here. Details that no import has brought before stand beside the record's.
fn plan_again(decision: Decision, view: &RecordView, replace: bool) -> Decision {
    let Some(Write::Create(_, mut set)) = decision.write else { return decision };
    let is_known = set.keys().any(|field| field.starts_with(IMPORTED) && view.fields.contains_key(field));
    set.retain(|field, new| {
        let is_new = DETAILS.contains(&&**field) && values_here(view, field).iter().all(|it| it.value != *new);
        is_new || field.starts_with(IMPORTED)
    });
    let changes: Vec<_> = DETAILS.iter().filter_map(|&field| set.get(field).map(text)).collect();
    let (name, replaced) = (field(view, "name"), seen(view, |field| set.contains_key(field)));
    let (fate, remark) = match changes.join(", ") {
        changes if changes.is_empty() || (is_known && !replace) => {
            return Decision { fate: Ok(Fate::AlreadyHere), remark: None, write: None, ..decision };
        }
        changes if replace || replaced.is_empty() => {
            (Fate::Changed, say!("exchange.changes", name = name, changes = changes))
        }
        changes => (Fate::Disputed, say!("exchange.disputes", name = name, changes = changes)),
    };
    let edit = Edit { set, seen: replace.then_some(replaced), version: Some(view.version), ..Edit::default() };
    Decision { line: decision.line, fate: Ok(fate), remark: Some(remark), write: Some(Write::Edit(view.id, edit)) }
}

/// A plain number is only the row's place in its list.
fn id(row: Row<'_>) -> &str {
    Some(row.text("id")).filter(|id| id.parse::<f64>().is_err()).unwrap_or_default()
}

/// A row's fields, and how to describe it.
fn record(row: Row, options: &Options, now: i64) -> Result<(Fields, String), String> {
    let status = match comparable(row.text("status")).replace('_', " ") {
        blank if blank.is_empty() => options.status.clone().ok_or_else(|| say!("exchange.no_status"))?,
        written => written,
    };
    let listed = STATUSES.iter().find(|(_, words)| words.contains(&&*status)).map(|(ours, _)| *ours);
    let status = listed.or(Some(our_status(&status.replace(' ', "_"))).filter(|&ours| ours != "unknown"));
    let status = status.ok_or_else(|| say!("exchange.unclear_status", cell = row.text("status")))?;
    let seen_at = match row.date("seen").filter(|date| date.first <= now) {
        // Without it, old news would be shown as today's.
        None if !row.text("seen").is_empty() => return Err(say!("exchange.unclear_date", cell = row.text("seen"))),
        None => String::new(),
        Some(date) if date.last - date.first > 60 => date.day.to_string(),
        Some(date) => rfc_3339(date.first),
    };
    let (name, age, sex) = (rows::name(row)?, rows::age(row, now), rows::sex(row));
    let unused =
        [("id", id(row)), ("born", row.text("born")), ("sex", if sex.is_empty() { row.text("sex") } else { "" })];
    let others = row.others().chain(unused).filter(|(_, cell)| !cell.is_empty());
    let mut text: Vec<_> = others.map(|(heading, cell)| format!("{heading}: {}", one_line(cell))).collect();
    text.sort();
    text.insert(0, row.text("notes").into());

    let what = [&*name, &age, sex, &crate::words::term("status", status), row.text("place")].map(one_line);
    let what = what.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(", ");
    let texts = [
        ("name", name),
        ("sex", sex.into()),
        ("status", status.into()),
        (SEEN_AT, seen_at),
        ("text", text.join("\n").trim().into()),
    ];
    let copied = ["place", CAMP, "contact", "description"].map(|column| (column, one_line(row.text(column))));
    let filled = texts.into_iter().chain(copied).filter(|(_, text)| !text.is_empty());
    let mut fields: Fields = filled.map(|(field, text)| (field.into(), text.into())).collect();
    fields.extend((!age.is_empty()).then(|| ("age".into(), age.parse::<u32>().map_or(age.into(), Value::from))));
    fields.extend(rows::is_withheld(row).then(|| (WITHHELD.into(), true.into())));
    if fields.contains_key("place") {
        // A list's places may be anywhere, so they are not taken to be in the importer's camp.
        fields.entry(CAMP.into()).or_insert("".into());
    }
    Ok((fields, what))
}

/// Looks up which of at most `MAX_LINKS_ASKED` rows have been imported before, anywhere, and decides those again.
pub async fn check(device: &Device, decisions: Vec<Decision>, replace: bool) -> Outcome<Vec<Decision>> {
    let key = |decision: &Decision| match &decision.write {
        Some(Write::Create(_, fields)) => Some(EntryId::imported_as(&text(&fields[IMPORT_KEY]))),
        _ => None,
    };
    let links = device.links(decisions.iter().filter_map(key).collect()).await?;
    if links.cut_short {
        return Err(Problem::no_answer());
    }
    let (imported, mut checked): (BTreeMap<_, _>, _) = (links.pairs.into_iter().rev().collect(), Vec::new());
    for decision in decisions {
        checked.push(match key(&decision).and_then(|key| imported.get(&key)) {
            Some(entry) => {
                plan_again(decision, &device.read(entry.record).await?.ok_or_else(Problem::no_answer)?, replace)
            }
            None => decision,
        });
    }
    Ok(checked)
}

/// A row of Person Finder's CSV is a person, a note, or both. In a file of both, each heading begins `person_` or `note_`.
pub fn elements(row: Row) -> Vec<Element> {
    let element = |is_note: bool| {
        let mut element =
            Element { line: row.line(), is_note, flaw: row.flaw().map(wording::flaw), ..Element::default() };
        let prefix = if is_note { "note_" } else { "person_" };
        for (heading, cell) in row.others() {
            let heading = comparable(heading).replace(' ', "_");
            let field = element.known_as(heading.strip_prefix(prefix).unwrap_or(&heading));
            field.into_iter().for_each(|field| element.set(field, cell));
        }
        element.set("person_record_id", row.text("person_record_id"));
        element.set("note_record_id", if is_note { row.text("note_record_id") } else { "" });
        element
    };
    let (person, has_note) = (element(false), !row.text("note_record_id").is_empty());
    let has_person =
        !has_note || ["full_name", "given_name", "family_name"].iter().any(|it| !person.get(it).is_empty());
    has_person.then_some(person).into_iter().chain(has_note.then(|| element(true))).collect()
}

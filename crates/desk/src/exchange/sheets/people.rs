//! People from a sheet. A row of an ordinary sheet is one report or one sighting, and never changes another record.
//! Person Finder's CSV has PFIF's fields and ids, so its rows are imported as PFIF is.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{CAMP, EntryId, IMPORT_KEY, Kind, MAX_LINKS_ASKED, SEEN_AT, WITHHELD};
use floodline_sheets::{Row, Sheet, comparable, one_line};
use serde_json::Value;

use super::plan::{Decision, Fields, Write};
use super::{Options, rows, wording};
use crate::device::Device;
use crate::entry::rfc_3339;
use crate::exchange::Fate;
use crate::exchange::pfif::{Element, our_status};
use crate::fingerprint;
use crate::problem::{Outcome, Problem};

/// The desk's statuses, and what sheets call them. "Found" does not say whether somebody is alive, so it is not here.
const STATUSES: [(&str, &[&str]); 5] = [
    ("missing", &["missing", "not found", "still missing", "desaparecido", "desaparecida", "disparu", "disparue"]),
    ("alive", &["alive", "safe", "found alive", "found safe", "safe and well", "rescued", "evacuated", "vivo", "viva"]),
    ("injured", &["injured", "hurt", "hospitalised", "hospitalized", "in hospital", "herido", "herida"]),
    ("dead", &["dead", "deceased", "died", "found dead", "fallecido", "fallecida"]),
    ("reunited", &["reunited", "reunified"]),
];
const NO: [&str; 6] = ["", "no", "n", "false", "0", "-"];

/// Each row's decision, given that none of the file is here yet.
pub fn plan<'a>(sheet: &'a Sheet, options: &'a Options, now: i64) -> impl Iterator<Item = Decision> + 'a {
    let mut alike = BTreeMap::<String, u32>::new();
    sheet.rows().map(move |row| {
        match row.flaw().map_or_else(|| record(row, options, now), |it| Err(wording::flaw(it))) {
            Err(reason) => Decision::left_out(row.line(), reason),
            Ok((mut fields, what)) => {
                // An age that comes from a date of birth changes, but the date is in the text.
                let is_lasting = |(name, _): &(&String, &Value)| {
                    *name != "age" || !row.text("age").is_empty() || row.text("born").is_empty()
                };
                let contents: String =
                    fields.iter().filter(is_lasting).map(|(name, value)| format!("{name}={value}")).collect();
                let contents = fingerprint([&*comparable(&contents)]);
                let nth = alike.entry(contents.clone()).and_modify(|nth| *nth += 1).or_default();
                fields.insert(IMPORT_KEY.into(), fingerprint(["row", &contents, &nth.to_string()]).into());
                let kind = if fields["status"] == "missing" { Kind::Person } else { Kind::Sighting };
                Decision {
                    line: row.line(),
                    fate: Ok(Fate::Added),
                    remark: Some(what),
                    write: Some(Write::Create(kind, fields)),
                }
            }
        }
    })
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
    let unused = [("born", row.text("born")), ("sex", if sex.is_empty() { row.text("sex") } else { "" })];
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
    fields.extend((!NO.contains(&&*comparable(row.text("do not disclose")))).then(|| (WITHHELD.into(), true.into())));
    if fields.contains_key("place") {
        // A list's places may be anywhere, so they are not taken to be in the importer's camp.
        fields.entry(CAMP.into()).or_insert("".into());
    }
    Ok((fields, what))
}

pub fn import_key(decision: &Decision) -> Option<EntryId> {
    let Some(Write::Create(_, fields)) = &decision.write else { return None };
    Some(EntryId::imported_as(fields.get(IMPORT_KEY)?.as_str()?))
}

/// Those of these keys under which something has been imported, anywhere.
pub async fn already_imported(device: &Device, keys: Vec<EntryId>) -> Outcome<BTreeSet<EntryId>> {
    let mut found = BTreeSet::new();
    for keys in keys.chunks(MAX_LINKS_ASKED) {
        let links = device.links(keys.to_vec()).await?;
        if links.cut_short {
            return Err(Problem::no_answer());
        }
        found.extend(links.pairs.into_iter().map(|(key, _)| key));
    }
    Ok(found)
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

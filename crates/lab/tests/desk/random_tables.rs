//! One random table, as CSV and as a workbook, at the desk and by the command. The plan, the store and the export must each
//! agree with the table.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::misread::{exported, import_as_shown};
use crate::xlsx::workbook;

const SEEDS: u64 = 16;
/// Stands for the place, which differs between the four imports of a table.
const PLACE: &str = "@@";
const NAMES: [&str; 8] = ["Hassan", "Na", "Zoë", "Ruiz", "सीता", "李娜", "O'Neil", "Ana María"];
const NOTES: [&str; 12] = ["", "", "0", "1", "2", "3", "n/a", "#REF!", "none", "rice, no beans", "Guest", "a \"b\"; c"];

/// The cells of a table, and what importing it must give.
struct Table {
    subject: &'static str,
    lines: Vec<Vec<String>>,
    /// For each good row: its name or item, its age or quantity, and its notes in order.
    entries: Vec<[String; 3]>,
    bad_lines: Vec<usize>,
    passed_over: usize,
}

impl Table {
    fn random(rng: &mut ChaCha8Rng) -> Self {
        let is_roster = rng.gen_bool(0.7);
        let known =
            if is_roster { ["Shelter", "First name", "Last name", "Age"] } else { ["Site", "Item", "Unit", "Qty"] };
        let notes = ["diet", "needs/food", "needs/water", "role"];
        let notes = &notes[..rng.gen_range(0..=notes.len())];
        let headings = Vec::from_iter(known.iter().chain(notes).map(|it| it.to_string()));
        let subject = if is_roster { "rosters" } else { "supplies" };
        let mut table = Self { subject, lines: Vec::new(), entries: Vec::new(), bad_lines: Vec::new(), passed_over: 0 };
        let mut order = Vec::from_iter(0..headings.len());
        order.shuffle(rng);
        let shuffled = |cells: &[String]| Vec::from_iter(order.iter().map(|&at| cells[at].clone()));
        if rng.gen_bool(0.5) {
            table.lines.push(vec!["Our list of 5 March".into()]);
            table.passed_over += 1;
        }
        table.lines.push(shuffled(&headings));
        for number in 1..rng.gen_range(3..14) {
            let [first, last] = [(); 2].map(|()| *NAMES.choose(rng).unwrap());
            let first = if is_roster { first.to_owned() } else { format!("Kit {number}") };
            let name = if is_roster { format!("{first} {last}") } else { first.clone() };
            let mut cells = vec![PLACE.into(), first, last.into(), number.to_string()];
            cells.extend(notes.iter().map(|_| NOTES.choose(rng).unwrap().to_string()));
            match rng.gen_range(0..10) {
                0 if number > 1 => (cells, table.passed_over) = (headings.clone(), table.passed_over + 1),
                1 if number > 1 => cells.fill(String::new()),
                2 if number > 1 => {
                    cells[rng.gen_range(0..2)] = ["", "n/a", "#N/A"].choose(rng).unwrap().to_string();
                    table.bad_lines.push(table.lines.len() + 1);
                }
                _ => {
                    let kept =
                        notes.iter().zip(&cells[4..]).filter(|(_, cell)| !["", "n/a", "#REF!"].contains(&&***cell));
                    let kept = Vec::from_iter(kept.map(|(heading, cell)| format!("{heading}: {cell}")));
                    table.entries.push([name, number.to_string(), kept.join("; ")]);
                }
            }
            table.lines.push(shuffled(&cells));
        }
        table
    }

    fn save(&self, place: &str, as_workbook: bool, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let rows = |separator: &str, escape: fn(&str) -> String| {
            let cells =
                |line: &Vec<String>| Vec::from_iter(line.iter().map(|cell| escape(&cell.replace(PLACE, place))));
            Vec::from_iter(self.lines.iter().map(|line| cells(line).join(separator)))
        };
        if as_workbook {
            let rows = rows(",", |cell| cell.replace(',', "&#44;"));
            return workbook(&[("List", &Vec::from_iter(rows.iter().map(String::as_str)))]);
        }
        let rows = rows([",", ";", "\t"].choose(rng).unwrap(), |cell| format!("\"{}\"", cell.replace('"', "\"\"")));
        rows.join(["\n", "\r\n"].choose(rng).unwrap()).into()
    }
}

/// The name or item, and the age or quantity, of everything that the API lists at a place.
fn stored(laptop: &Laptop, subject: &str, place: &str) -> Vec<String> {
    let kind = if subject == "rosters" { "roster" } else { "supply" };
    let listing: Value =
        serde_json::from_str(&laptop.page(&format!("/v1/records?kind={kind}&limit=500")).source).unwrap();
    let records = listing["records"].as_array().unwrap().iter().map(|record| &record["fields"]);
    let mut entries = Vec::new();
    for fields in records.filter(|fields| fields["place"][0]["value"] == place) {
        let guests = fields.as_object().unwrap().iter().filter(|(field, _)| field.starts_with("guest/"));
        entries.extend(guests.map(|(_, values)| ["name", "age"].map(|part| &values[0]["value"][part])));
        entries.extend((kind == "supply").then(|| ["item", "quantity"].map(|field| &fields[field][0]["value"])));
    }
    sorted(entries.iter().map(|[name, number]| format!("{}|{number}", name.as_str().unwrap())))
}

fn sorted(rows: impl Iterator<Item = String>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows);
    rows.sort();
    rows
}

#[test]
fn the_plan_the_store_and_the_export_agree_with_a_random_table() {
    let laptop = Laptop::start();
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let table = Table::random(rng);
        for (way, (as_workbook, at_the_desk)) in
            [(false, false), (false, true), (true, false), (true, true)].into_iter().enumerate()
        {
            let (place, path) = (format!("Hall {seed}-{way}"), laptop.file("table", ""));
            let (file, context) = (table.save(&place, as_workbook, rng), format!("{place}: {:?}", table.lines));
            std::fs::write(&path, &file).unwrap();
            let command = |options: &[&str]| -> Value {
                serde_json::from_slice(
                    &laptop.run(&[&["import", table.subject, &path, "--json"], options].concat()).stdout,
                )
                .unwrap()
            };
            let plan = command(&["--dry-run"]);
            let done = if at_the_desk { import_as_shown(&laptop, table.subject, &file, &[]) } else { command(&[]) };
            for part in ["rows", "passed_over", "added", "bad_rows", "remarks", "additions", "stopped"] {
                assert_eq!(plan[part], done[part], "{part} in {context}");
            }
            let bad_lines = Vec::from_iter(plan["bad_rows"].as_array().unwrap().iter().map(|row| &row["line"]));
            assert_eq!(
                json!([plan["added"], bad_lines, plan["passed_over"]]),
                json!([table.entries.len(), table.bad_lines, table.passed_over]),
                "{context}\n{plan}"
            );
            assert_eq!(
                stored(&laptop, table.subject, &place),
                sorted(table.entries.iter().map(|it| it[..2].join("|"))),
                "{context}"
            );
            let columns =
                if table.subject == "rosters" { ["name", "age", "notes"] } else { ["item", "quantity", "notes"] };
            assert_eq!(
                exported(&laptop, table.subject, &place, &columns),
                sorted(table.entries.iter().map(|it| it.join("|"))),
                "{context}"
            );

            std::fs::write(&path, table.save(&place, !as_workbook, rng)).unwrap();
            assert_eq!(command(&[])["already_here"], table.entries.len(), "{context}");
        }
    }
}

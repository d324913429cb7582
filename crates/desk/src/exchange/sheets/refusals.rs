//! A row that asks for "do not disclose" protects its person even if the row is left out.

use std::collections::BTreeSet;

use floodline_api::{Edit, Request, WITHHELD, WITHHELD_AS};
use floodline_names::{Agreement, compare};
use floodline_sheets::{Flaw, Sheet};
use serde_json::{Value, json};

use super::people::ASKED_TO_WITHHOLD;
use super::rows;
use crate::age::Age;
use crate::entry::Entry;
use crate::exchange::Import;
use crate::fields::seen;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::problem::Outcome;

/// Who has refused disclosure, as far as their row can be read.
pub struct Refusal {
    line: u64,
    name: String,
    age: Age,
    sex: &'static str,
}

pub fn read(sheet: &Sheet, now: i64) -> Vec<Refusal> {
    let asking =
        sheet.rows().filter(|&row| rows::is_withheld(row) && !matches!(row.flaw(), Some(Flaw::OtherTable { .. })));
    let refusal = |row: floodline_sheets::Row| Refusal {
        line: row.line(),
        name: rows::name(row).unwrap_or_default(),
        age: Age::of(Some(rows::age(row, now)).filter(|age| !age.is_empty()).map(Value::from).iter()),
        sex: rows::sex(row),
    };
    asking.map(refusal).collect()
}

/// For each refusal on a line that was `left_out`, marks the entries of that very name which its own mark would have
/// covered. An entry is marked so only once, so importing the file again does not undo a lifting.
pub async fn honour(import: &Import, refusals: Vec<Refusal>, left_out: &BTreeSet<u64>) -> Outcome<()> {
    for Refusal { line, name, age, sex } in refusals.into_iter().filter(|it| left_out.contains(&it.line)) {
        let hits = if name.is_empty() { Vec::new() } else { import.device.matches(&name).await?.hits };
        let mut is_protected = false;
        for hit in hits.iter().filter(|hit| compare(&name, &hit.name) == Agreement::Same) {
            let entry = Entry::of_hit(hit, import.now).filter(|it| it.could_be(age, sex, YEARS_OUT_FOR_A_STRANGER));
            let Some((entry, view)) = entry.zip(hit.summary.as_ref()) else { continue };
            let is_new = !entry.is_withheld() && !view.fields.contains_key(&entry.id.mark(ASKED_TO_WITHHOLD));
            is_protected |= is_new || entry.is_withheld();
            if is_new && !import.dry_run {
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
        import.remark(line, remark);
    }
    Ok(())
}

//! The writes lately made at this desk, so that each can show how safe it is.

use std::collections::BTreeMap;

use floodline_api::{RecordId, UpdateId, Written};
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::entry::EntryId;
use crate::erased::Erased;
use crate::problem::Outcome;

const KEPT: usize = 60;
/// Beyond those, each member of staff keeps their own last few, so that a busy colleague does not push them out.
const KEPT_FOR_EACH: usize = 5;
const MAX_KEPT: usize = 200;
const ROW: &str = "sent";
const FORMS: &str = "sent forms";

#[derive(Serialize, Deserialize)]
pub struct Sent {
    pub update: UpdateId,
    pub entry: EntryId,
    /// What was done, in words.
    pub what: String,
    pub by: String,
    pub at: i64,
}

/// `all` has the newest first.
fn trim<T>(all: &mut Vec<T>, author: impl Fn(&T) -> &String) {
    let (mut counts, mut seen) = (BTreeMap::<String, usize>::new(), 0);
    all.retain(|write| {
        let own = counts.entry(author(write).clone()).or_default();
        (*own, seen) = (*own + 1, seen + 1);
        seen <= KEPT || *own <= KEPT_FOR_EACH
    });
    all.truncate(MAX_KEPT);
}

/// Newest first, without the writes to entries that are erased.
pub async fn recent(device: &Device) -> Outcome<Vec<Sent>> {
    let erased = Erased::read(device).await?;
    let all: Vec<Sent> = device.rows(|rows| Ok(rows.get(ROW).unwrap_or_default())).await?;
    Ok(all.into_iter().filter(|sent| !erased.hides(&sent.entry)).collect())
}

/// The write is already safe, so failing to note it is no reason to tell its writer otherwise.
pub async fn note(device: &Device, written: &Written, entry: EntryId, what: String, by: String) {
    let sent = Sent { update: written.update, entry, what, by, at: device.now() };
    let noted = device.rows(move |rows| {
        let mut all: Vec<Sent> = rows.get(ROW).unwrap_or_default();
        all.retain(|earlier| earlier.update != sent.update);
        all.insert(0, sent);
        trim(&mut all, |sent| &sent.by);
        rows.put(ROW, &all)
    });
    if let Err(problem) = noted.await {
        tracing::warn!(status = %problem.status, "a write is missing from the desk's list of writes");
    }
}

/// Takes the writes to destroyed entries off the list, which says in words what each did.
pub async fn forget(device: &Device, erased: Erased) -> Outcome<()> {
    let work = device.rows(move |rows| {
        let mut all: Vec<Sent> = rows.get(ROW).unwrap_or_default();
        let gone = all.extract_if(.., |sent| erased.destroys([&sent.entry]).is_some()).count();
        if gone > 0 { rows.put(ROW, &all) } else { Ok(()) }
    });
    work.await
}

/// A form that has saved or corrected a report, a sighting, a check-in or an amount.
#[derive(Serialize, Deserialize)]
pub struct Form {
    /// It is the same however the form is changed.
    pub key: String,
    /// The fingerprint of what was typed.
    pub words: String,
    /// The fingerprint of each field that it gave.
    pub fields: BTreeMap<String, String>,
    pub record: RecordId,
    pub update: UpdateId,
    #[serde(default)]
    pub by: String,
}

/// Newest first.
pub async fn forms_with_key(device: &Device, key: String) -> Outcome<Vec<Form>> {
    let all: Vec<Form> = device.rows(|rows| Ok(rows.get(FORMS).unwrap_or_default())).await?;
    Ok(all.into_iter().filter(|form| form.key == key).collect())
}

/// As with `note`, a failure is not the writer's concern.
pub async fn note_form(device: &Device, form: Form) {
    let noted = device.rows(move |rows| {
        let mut all: Vec<Form> = rows.get(FORMS).unwrap_or_default();
        all.insert(0, form);
        trim(&mut all, |form| &form.by);
        rows.put(FORMS, &all)
    });
    if let Err(problem) = noted.await {
        tracing::warn!(status = %problem.status, "a form is missing from the desk's list of forms");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_colleague_leaves_the_others_their_last_writes() {
        let mut all = [vec!["busy".to_owned(); 100], vec!["quiet".to_owned(); 8]].concat();
        trim(&mut all, |name| name);
        assert_eq!(all, [vec!["busy"; KEPT], vec!["quiet"; KEPT_FOR_EACH]].concat());
    }
}

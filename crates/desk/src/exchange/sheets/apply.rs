//! Carries out a plan in batches. A row's values and its mark are in one write, so an import can stop anywhere, and
//! importing the file again does the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_api::{
    CAMP, Create, Edit, EntryId, IMPORT_KEY, ITEM, Kind, MAX_FIELDS, Place, RecordId, Request, is_long_value,
};

use super::plan::{Decision, Fields, Roster, Write, place_fields};
use super::twins::record_key;
use crate::entry::LEFT_BY;
use crate::exchange::{BATCH, Fate, Import};
use crate::problem::{Outcome, Problem};

/// New guests of one roster share writes of about this size, because every write to a roster reads and stores all of it.
/// It is a quarter of the largest write, so that one still crosses a short contact.
const PACK_BYTES: usize = 16 << 10;
/// How many rows are decided at a time. They fill several packs, and the progress that is shown moves by this many.
const ROWS_A_BATCH: usize = 1024;

/// A write, with the positions in the batch of the rows that it is for.
struct Job {
    request: Request,
    rows: Vec<usize>,
    /// If it joins several rows' edits: one for each, to make if the whole is refused.
    singly: Vec<Job>,
}

impl Job {
    fn new(request: Request, rows: Vec<usize>) -> Self {
        Self { request, rows, singly: Vec::new() }
    }
}

fn edit(record: RecordId, edit: Edit) -> Request {
    Request::Edit(record, Edit { seen: edit.seen.clone().or(Some(Vec::new())), ..edit })
}

fn create(kind: Kind, mut fields: Fields, own_camp: &str) -> Request {
    let cell = |field| fields.get(field).map(crate::fields::text);
    let key = cell(IMPORT_KEY);
    if matches!(kind, Kind::Roster | Kind::Supply) {
        let place = Place { name: cell("place").unwrap_or_default(), camp: cell(CAMP).unwrap_or(own_camp.into()) };
        let record_key = record_key(&place, &cell(ITEM).unwrap_or_default());
        fields.insert(IMPORT_KEY.into(), record_key.into());
    }
    Request::Create(Create { kind, about: None, fields, key })
}

/// The lines of the rows that were not written. One that may be of an erased guest or of a namesake is in both sets.
#[derive(Default)]
pub struct Unwritten {
    pub left_out: BTreeSet<u64>,
    pub erased: BTreeSet<u64>,
}

/// Reports each decision, and writes it unless the run `is_dry`.
pub async fn apply(import: &Import, mut plan: impl Iterator<Item = Decision>, is_dry: bool) -> Outcome<Unwritten> {
    let (mut new_rosters, mut unwritten) = (BTreeMap::new(), Unwritten::default());
    loop {
        let mut batch: Vec<_> = plan.by_ref().take(ROWS_A_BATCH).collect();
        if batch.is_empty() {
            return Ok(unwritten);
        }
        let mut failures = BTreeMap::new();
        if !is_dry {
            write(import, &mut batch, &mut new_rosters, &mut failures).await;
        }
        // The rows that were written are counted even if an earlier one stops the import.
        let mut stop = Ok(());
        for (at, Decision { line, fate, remark, waits, subject, .. }) in batch.into_iter().enumerate() {
            let fate = failures.remove(&at).map_or(fate.map_err(Problem::invalid), Err);
            if let Some(subject) = subject.filter(|_| import.would_list(fate.is_err(), remark.is_some())) {
                crate::witness::shows(&subject);
            }
            match (&fate, remark) {
                (Ok(Fate::Added), Some(what)) => import.list_addition(line, what),
                (Ok(_), Some(remark)) => import.remark(line, remark),
                _ => {}
            }
            if let Some((name, unread)) = waits.filter(|_| fate.is_ok()) {
                import.list_waiting(&name, unread, true);
            }
            let known = fate.as_ref().map_or_else(|it| it.is_erased().then_some(Fate::Erased), |&fate| Some(fate));
            unwritten.left_out.extend(Fate::is_left_out(known).then_some(line));
            unwritten.erased.extend(matches!(known, Some(Fate::Erased | Fate::PerhapsErased)).then_some(line));
            stop = stop.and(import.tally(line, fate));
        }
        stop?;
        tokio::task::yield_now().await;
    }
}

/// Makes the rosters that a batch needs, then its other writes, and then checks out the new guests who have left.
async fn write(
    import: &Import,
    batch: &mut [Decision],
    new_rosters: &mut BTreeMap<Roster, RecordId>,
    failures: &mut BTreeMap<usize, Problem>,
) {
    let (mut jobs, mut guests, mut leavers) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    let mut edits = Vec::new();
    for (at, decision) in batch.iter_mut().enumerate() {
        match decision.write.take() {
            Some(Write::Create(kind, fields)) => {
                jobs.push(Job::new(create(kind, fields, import.device.camp()), vec![at]))
            }
            Some(Write::Edit(record, changes)) => edits.push((at, record, changes)),
            Some(Write::CheckIn { roster, field, fields, check_out }) => {
                guests.entry(roster).or_default().push((at, fields));
                leavers.extend(check_out.map(|mark| (at, (field, mark))));
            }
            None => {}
        }
    }
    jobs.extend(joined(edits));
    let unmade = guests.iter().filter_map(|(roster, guests)| match roster {
        Roster::New { place, camp } if !new_rosters.contains_key(roster) => {
            let request = create(Kind::Roster, place_fields(place, camp, import.device.camp()), import.device.camp());
            Some(Job::new(request, guests.iter().map(|(at, _)| *at).collect()))
        }
        _ => None,
    });
    let made = run(import, unmade.collect(), failures).await;
    for (roster, guests) in guests {
        new_rosters.extend(made.get(&guests[0].0).map(|(record, _)| (roster.clone(), *record)));
        match roster {
            Roster::Existing(record) => jobs.extend(packs(record, guests)),
            new => jobs.extend(new_rosters.get(&new).map(|&record| packs(record, guests)).unwrap_or_default()),
        }
    }
    let written = run(import, jobs, failures).await;
    let check_outs = leavers.into_iter().filter_map(|(at, (field, mark))| {
        let &(roster, check_in) = written.get(&at)?;
        let set = [(EntryId::of_field(roster, &field).mark(LEFT_BY), mark)].into();
        Some((at, roster, Edit { set, unset: vec![field], seen: Some(vec![check_in]), ..Edit::default() }))
    });
    run(import, joined(check_outs.collect()), failures).await;
}

/// Whether it only sets and unsets short values of guests, so that it means the same within a larger edit.
fn can_be_joined(record: RecordId, edit: &Edit) -> bool {
    let Edit { set, unset, add, keep, seen: _, unread, version: _, key } = edit;
    set.keys().chain(unset).all(|field| EntryId::owning(record, field).guest.is_some())
        && !set.iter().any(|(field, value)| is_long_value(field, value))
        && add.is_empty()
        && keep.is_empty()
        && unread.is_empty()
        && key.is_none()
}

/// Edits of a roster's guests share a write while they name the same values as seen, and change different guests.
fn joined(mut edits: Vec<(usize, RecordId, Edit)>) -> Vec<Job> {
    edits.sort_by_key(|(_, record, _)| *record);
    let (mut jobs, mut guests, mut bytes) = (Vec::<Job>::new(), BTreeSet::new(), 0);
    for (at, record, changes) in edits {
        let own = BTreeSet::from_iter(changes.set.keys().chain(&changes.unset).map(|it| EntryId::owning(record, it)));
        let size = size_of_fields(&changes.set) + changes.unset.iter().map(String::len).sum::<usize>();
        let (is_joinable, request) = (can_be_joined(record, &changes), edit(record, changes));
        let alone = Job::new(request.clone(), vec![at]);
        if let Some(Job { request: Request::Edit(last, pack), rows, singly }) = jobs.last_mut()
            && let Request::Edit(_, next) = &request
            && is_joinable
            && !singly.is_empty()
            && (*last, &pack.seen, pack.version) == (record, &next.seen, next.version)
            && guests.is_disjoint(&own)
            && bytes + size <= PACK_BYTES
            // A device may add a note to each field.
            && 2 * (pack.set.len() + pack.unset.len() + next.set.len() + next.unset.len()) <= MAX_FIELDS
        {
            pack.set.extend(next.set.clone());
            pack.unset.extend(next.unset.clone());
            rows.push(at);
            singly.push(alone);
            guests.extend(own);
            bytes += size;
        } else {
            jobs.push(Job { request, rows: vec![at], singly: Vec::from_iter(is_joinable.then_some(alone)) });
            (guests, bytes) = (own, size);
        }
    }
    jobs
}

fn size_of_fields(fields: &Fields) -> usize {
    fields.iter().map(|(field, value)| field.len() + value.to_string().len()).sum()
}

/// A write's long values are stored as one text, which an erasure can destroy only whole. So a pack has those of at most
/// one guest.
fn packs(roster: RecordId, guests: Vec<(usize, Fields)>) -> Vec<Job> {
    let (mut packs, mut bytes, mut has_text) = (Vec::<(Fields, Vec<usize>)>::new(), 0, false);
    for (at, fields) in guests {
        let size = size_of_fields(&fields);
        let is_long = fields.iter().any(|(field, value)| is_long_value(field, value));
        bytes += size;
        let has_room = |pack: &Fields| bytes <= PACK_BYTES && pack.len() + fields.len() <= MAX_FIELDS;
        match packs.last_mut().filter(|(pack, _)| has_room(pack) && !(has_text && is_long)) {
            Some((pack, rows)) => {
                has_text |= is_long;
                pack.extend(fields);
                rows.push(at);
            }
            None => {
                packs.push((fields, vec![at]));
                (bytes, has_text) = (size, is_long);
            }
        }
    }
    packs.into_iter().map(|(set, rows)| Job::new(edit(roster, Edit { set, ..Edit::default() }), rows)).collect()
}

/// Gives the record and the update of each row that was written, and notes why any other was not.
async fn run(
    import: &Import,
    jobs: Vec<Job>,
    failures: &mut BTreeMap<usize, Problem>,
) -> BTreeMap<usize, (RecordId, floodline_api::UpdateId)> {
    let (mut written, mut jobs) = (BTreeMap::new(), VecDeque::from(jobs));
    while !jobs.is_empty() {
        let batch = jobs.drain(..BATCH.min(jobs.len())).map(|job| (job.request, (job.rows, job.singly)));
        let (requests, rows): (Vec<_>, Vec<_>) = batch.unzip();
        for (outcome, (rows, singly)) in import.device.write_all(requests).await.into_iter().zip(rows) {
            match outcome {
                Ok(done) => written.extend(rows.into_iter().map(|at| (at, (done.record, done.update)))),
                // One guest may have been erased meanwhile, which must not keep out the others' news.
                Err(problem) if singly.len() > 1 && problem.status.is_client_error() => jobs.extend(singly),
                Err(problem) => failures.extend(rows.into_iter().map(|at| (at, problem.clone()))),
            }
        }
    }
    written
}

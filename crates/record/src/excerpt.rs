//! Merging updates into a stored record without decoding the fields that they cannot touch.
//!
//! A check-in changes one of a roster's hundreds of fields, and every shelter of a province merges every check-in.

use std::cmp::Ordering;

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};

use crate::compact::{Author, Stored, load, store};
use crate::departed::guest_in;
use crate::merge::is_cancelled_note;
use crate::twins::NOTE;
use crate::{AGAIN, Digest, Record, Timestamp, Update, UpdateId};

/// A [`crate::Slot`] that is read only to find where it ends.
#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields give the layout")]
enum Skipped<'a> {
    Short(&'a [u8]),
    Long(u16, Digest, Option<&'a [u8]>),
    Removed,
    Restarted,
}

/// A field that has been left as it was stored.
struct Untouched<'a> {
    name: &'a [u8],
    bytes: &'a [u8],
    /// The author of the last value before this field, which its bytes may leave unsaid, and of the last value so far.
    authors: (Author, Author),
}

/// A stored record, with enough of its fields decoded to apply certain updates.
#[derive(Default)]
pub struct Excerpt<'a> {
    pub record: Record,
    untouched: Vec<Untouched<'a>>,
}

/// Markers of writes that were made again, and most notes, can make an update change any field.
fn reaches_other_fields(name: &[u8]) -> bool {
    name.starts_with(AGAIN.as_bytes()) || name.starts_with(NOTE.as_bytes())
}

#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Goes past one stored field, and returns its name. It visits the authors that the field names.
#[inline]
fn skip_field<'a>(bytes: &mut &'a [u8], mut visit: impl FnMut((UpdateId, Timestamp))) -> Option<&'a [u8]> {
    let (name, _, values): (&[u8], i64, usize) = take(bytes)?;
    for _ in 0..values {
        take::<(Author, Skipped, i64)>(bytes)?.0.into_iter().for_each(&mut visit);
    }
    Some(name)
}

/// Drops the `sorted` names that come before this one. Returns whether it is the next.
fn reach(sorted: &mut &[&[u8]], name: &[u8]) -> bool {
    while let Some((first, rest)) = sorted.split_first() {
        match (*first).cmp(name) {
            Ordering::Less => *sorted = rest,
            order => return order.is_eq(),
        }
    }
    false
}

fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a Vec takes anything");
}

impl From<Record> for Excerpt<'_> {
    fn from(record: Record) -> Self {
        Self { record, untouched: Vec::new() }
    }
}

impl<'a> Excerpt<'a> {
    /// Opens an encoded [`Record`] for those updates, and no others.
    pub fn open<'u>(bytes: &'a [u8], updates: impl Iterator<Item = &'u Update>) -> Option<Self> {
        Self::open_with(bytes, updates, |_| false)
    }

    /// As `open`, and it also decodes the fields that are wanted. The notes on a guest who has left go with that guest's field.
    pub fn open_with<'u>(
        mut bytes: &'a [u8],
        updates: impl Iterator<Item = &'u Update>,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Option<Self> {
        let mut changed: Vec<_> = updates.flat_map(|update| &update.changes).map(|it| it.field.as_bytes()).collect();
        changed.sort_unstable();
        changed.dedup();
        let mut needs_all = changed.iter().any(|name| reaches_other_fields(name));
        // The fields are stored in order, and so are the notes on guests.
        let mut lookups = [&changed[..]; 2];

        let (origin, version, latest, earliest, valueless, editors, count): (_, _, _, _, _, _, usize) =
            take(&mut bytes)?;
        let (mut needed, mut untouched, mut last) = (Vec::new(), Vec::with_capacity(count.min(bytes.len())), None);
        for _ in 0..count {
            let (from, before) = (bytes, last);
            let name = skip_field(&mut bytes, |author| last = Some(author))?;
            let is_a_note = reaches_other_fields(name);
            let field = if is_a_note { guest_in(name) } else { Some(name) };
            needs_all |= field.is_none() && !is_cancelled_note(name);
            let is_needed = field.is_none_or(|it| reach(&mut lookups[usize::from(is_a_note)], it) || is_wanted(it));
            let stored = Untouched { name, bytes: &from[..from.len() - bytes.len()], authors: (before, last) };
            if is_needed { &mut needed } else { &mut untouched }.push(stored);
        }
        if needs_all {
            needed.append(&mut untouched);
        }
        let fields = needed.into_iter().map(|mut field| load(take(&mut field.bytes)?, &mut field.authors.0));
        let fields = fields.collect::<Option<_>>()?;
        Some(Self { record: Record { origin, version, latest, earliest, valueless, editors, fields }, untouched })
    }

    /// The whole record after [`Record::abridge`], if `keep` accepts only fields that have been decoded.
    pub fn abridged(&self, keep: impl Fn(&str) -> bool) -> Record {
        let mut record = self.record.clone();
        record.abridge(keep);
        for &Untouched { mut bytes, authors: (mut last, _), .. } in &self.untouched {
            if record.valueless.is_none() {
                break;
            }
            let stored: Option<Stored<&[u8], Skipped>> = take(&mut bytes);
            for (author, ..) in stored.into_iter().flat_map(|(.., values)| values) {
                last = author.or(last);
                last.into_iter().for_each(|(by, _)| record.note_valueless(by));
            }
        }
        record
    }

    /// The number of fields in the whole record.
    pub fn field_count(&self) -> usize {
        self.record.fields.len() + self.untouched.len()
    }

    /// Appends the encoding of the whole record.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let Record { origin, version, latest, earliest, valueless, editors, fields } = &self.record;
        append(bytes, &(origin, version, latest, earliest, valueless, editors, self.field_count()));
        let (mut decoded, mut last) = (fields.iter().peekable(), None);
        for &Untouched { name: next, bytes: mut stored, authors: (mut before, after) } in &self.untouched {
            while let Some((name, field)) = decoded.next_if(|(name, _)| name.as_bytes() < next) {
                append(bytes, &store(name, field, &mut last));
            }
            if last == before {
                bytes.extend_from_slice(stored);
                last = after;
            } else if let Some((name, field)) = take(&mut stored).and_then(|stored| load(stored, &mut before)) {
                append(bytes, &store(&name, &field, &mut last));
            }
        }
        decoded.for_each(|(name, field)| append(bytes, &store(name, field, &mut last)));
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::{IteratorRandom, SliceRandom};
    use rand::{Rng, SeedableRng};
    use serde_json::json;

    use super::*;
    use crate::{Action, Change, DeviceId, Json, Target, Writer};

    fn id(seq: u32) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(1 + seq % 3), incarnation: 7 }, seq }
    }

    /// It may replace an update that is still to come, which leaves a claim, or stand in for an earlier one.
    fn update(rng: &mut impl Rng, seq: u32) -> Update {
        let mut fields = ["a", "beds", "guest/1", "guest/10", "guest/2", "z"].map(String::from).to_vec();
        fields.retain(|_| rng.gen_bool(0.3));
        fields.extend(rng.gen_bool(0.01).then(|| format!("{AGAIN}{}", id(seq - 1))));
        fields.sort();
        let name = Json::new(&json!({ "name": format!("Guest {seq}") }));
        let actions =
            [Action::Set(name.clone()), Action::SetLong(Some(name)), Action::Unset, Action::Add(1), Action::Add(-1)];
        let change =
            |field: String| Change { field: field.into(), action: actions.choose(rng).unwrap().clone(), absorbed: 0 };
        let changes = fields.into_iter().map(change).collect();
        let near = seq.max(8) - 6..seq + if rng.gen_bool(0.1) { 3 } else { 0 };
        let replaces = near.filter(|&other| other != seq).map(id).choose_multiple(rng, 2);
        let (at, body) = (Timestamp(seq.into()), Some(Digest([9; 12])));
        Update { id: id(seq), at, target: Target::Edit(id(999)), changes, replaces, body }
    }

    #[test]
    fn merging_into_an_excerpt_gives_the_bytes_of_merging_into_the_whole_record() {
        let (mut rng, mut skipped) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..300 {
            let (mut whole, updates) = (Record::default(), Vec::from_iter((2..40).map(|seq| update(&mut rng, seq))));
            for batch in updates.chunks(rng.gen_range(1..4)) {
                let (row, mut merged) = (postcard::to_stdvec(&whole).unwrap(), Vec::new());
                let mut excerpt = Excerpt::open(&row, batch.iter()).unwrap();
                for update in batch {
                    whole.apply(update);
                    excerpt.record.apply(update);
                }
                excerpt.encode(&mut merged);
                assert_eq!(merged, postcard::to_stdvec(&whole).unwrap());
                skipped += excerpt.untouched.len();

                let (is_kept, mut abridged) = (|name: &str| ["a", "guest/10"].contains(&name), whole.clone());
                let part = Excerpt::open_with(&merged, [].iter(), |name| is_kept(str::from_utf8(name).unwrap()));
                abridged.abridge(is_kept);
                assert_eq!(part.unwrap().abridged(is_kept), abridged);
            }
        }
        assert!(skipped > 10_000, "only {skipped} fields were left undecoded");
    }
}

//! The groups of twin guests, and which guest of each is kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use floodline_api::{EntryId, RecordId, RecordView, TellingKeys, ValueView, is_a_row_key};

/// The least of a group's is that of the entry which is kept.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_dispensable: bool,
    pub is_still_here: bool,
    pub is_unmarked: bool,
    pub has_no_verdict: bool,
    pub rows: Reverse<usize>,
    pub id: EntryId,
}

pub(super) struct Group {
    pub kept: Rank,
    /// The entries that are not kept.
    pub others: Vec<EntryId>,
    /// An import wrote the kept guest's value.
    pub is_as_imported: bool,
    /// When that value was last written.
    pub written_at: Option<i64>,
    /// For each untouched twin: the guest as imported, and the last second of that row's date.
    pub values: BTreeMap<RecordId, (ValueView, Option<i64>)>,
}

/// What a group takes from one guest.
pub(super) struct Member {
    pub rank: Rank,
    pub is_as_imported: bool,
    pub written_at: Option<i64>,
    pub untouched: Option<(ValueView, Option<i64>)>,
}

/// A group is of the guests who share a row, or of the copies who share any other key. Who is a copy depends on every
/// roster, so the groups are made when they are first asked for.
#[derive(Default)]
pub(super) struct Groups {
    rosters: BTreeSet<RecordId>,
    keys: BTreeMap<EntryId, BTreeSet<String>>,
    members: Vec<Member>,
    made: OnceLock<Made>,
}

#[derive(Default)]
struct Made {
    groups: Vec<Group>,
    /// The key and the position of each of a guest's groups that has another member.
    of_guests: BTreeMap<EntryId, Vec<(String, usize)>>,
}

impl Group {
    fn of(members: &[&Member]) -> Option<Self> {
        let kept = members.iter().min_by_key(|member| &member.rank)?;
        let others = members.iter().map(|member| &member.rank.id).filter(|id| **id != kept.rank.id);
        Some(Self {
            kept: kept.rank.clone(),
            others: others.cloned().collect(),
            is_as_imported: kept.is_as_imported,
            written_at: kept.written_at,
            values: members.iter().filter_map(|it| Some((it.rank.id.record, it.untouched.clone()?))).collect(),
        })
    }
}

impl Groups {
    pub fn note(&mut self, roster: &RecordView, member: Member) {
        if self.rosters.insert(roster.id) {
            self.keys.extend(super::guests::keys_on(roster));
        }
        self.members.push(member);
        self.made.take();
    }

    fn made(&self) -> &Made {
        self.made.get_or_init(|| {
            let (keys, mut copies) = (TellingKeys::of(&self.keys), BTreeMap::<_, Vec<_>>::new());
            keys.copies().into_iter().for_each(|(one, other)| copies.entry(one).or_default().push(other));
            let mut sharing = BTreeMap::<_, Vec<_>>::new();
            for member in &self.members {
                let id = &member.rank.id;
                for key in keys.get(id) {
                    let bearers = copies.get(id).into_iter().flatten().filter(|it| keys.get(it).any(|it| it == key));
                    let first = bearers.chain([id]).min().filter(|_| !is_a_row_key(key));
                    sharing.entry((key, first)).or_default().push(member);
                }
            }
            let mut made = Made::default();
            for ((key, _), members) in sharing.into_iter().filter(|(_, members)| members.len() > 1) {
                for member in &members {
                    made.of_guests.entry(member.rank.id.clone()).or_default().push((key.clone(), made.groups.len()));
                }
                made.groups.extend(Group::of(&members));
            }
            made
        })
    }

    /// Each of a guest's groups, with the key that its members share.
    pub fn of(&self, guest: &EntryId) -> impl Iterator<Item = (&String, &Group)> + use<'_> {
        let made = self.made();
        made.of_guests.get(guest).into_iter().flatten().map(|(key, at)| (key, &made.groups[*at]))
    }

    pub fn values(&self) -> impl Iterator<Item = &Group> {
        self.made().groups.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.made().groups.is_empty()
    }
}

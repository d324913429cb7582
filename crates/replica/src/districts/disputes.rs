//! A shelter's review of the cores in its log. What it finds goes to every device in a notice.
//!
//! - Once both vouchers of a core are revoked, its updates are flagged wherever they are read, like a revoked writer's.
//!   A shelter that has the same updates with their writers' signatures *confirms* the core, which lifts the flags.
//! - If cores show that a hub has signed two histories, those who have that stream whole copy it to new positions, as they
//!   do when a fork is proved. So the updates that the hub has hidden from other districts reach them.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_membership::{Disputes, Fingerprint};
use floodline_record::{DeviceId, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::log::{Form, Item, Log, Offset, Sealed, forks, without_digest};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::version::{Span, Stream};

/// It begins with [`forks::COMPARED`], since it must go if the log is lost.
const KEY: &[u8] = b"compared vouchers";
/// A step opens this many cores at most, since clients wait meanwhile.
const CORES_A_STEP: usize = 256;
/// These keep a notice within its limit.
const MAX_WRITERS: usize = 20_000;
const MAX_STREAMS: usize = 1024;
const MAX_CORES: usize = 1024;
const MAX_CONFIRMED: usize = 4096;

/// A core whose vouchers are both revoked.
#[derive(Serialize, Deserialize)]
struct Suspect {
    core: (Span, Fingerprint),
    /// Each writer's first and last update in it.
    bounds: Vec<UpdateId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Review {
    suspects: BTreeMap<Offset, Suspect>,
    /// The disputed cores that differ from what this shelter holds whole.
    refuted: BTreeSet<(Span, Fingerprint)>,
    found: Disputes,
}

struct Fingerprinter(blake3::Hasher);

impl Fingerprinter {
    fn new(span: Span) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&encode(&span));
        Self(hasher)
    }

    fn add(&mut self, update: &Update) {
        self.0.update(&encode(&without_digest(update)));
    }

    fn finish(self) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        self.0.finalize_xof().fill(&mut fingerprint);
        fingerprint
    }
}

impl Suspect {
    fn open(disk: &dyn Disk, log: &Log, offset: Offset, span: Span) -> Self {
        let (mut fingerprinter, mut updates) = (Fingerprinter::new(span), Disputes::default());
        for update in log.contents(disk, offset).iter().flat_map(|core| &core.updates) {
            fingerprinter.add(update);
            updates.add_unproved(update.id);
        }
        let bounds = updates.unproved.into_iter();
        let bounds = bounds.flat_map(|(writer, (first, last))| [first, last].map(|seq| UpdateId { writer, seq }));
        Self { core: (span, fingerprinter.finish()), bounds: bounds.collect() }
    }
}

fn vouchers_of(
    disk: &dyn Disk,
    log: &Log,
    membership: &Membership,
    (offset, item): (Offset, &Item),
) -> Option<[DeviceId; 2]> {
    if !log.cuts().is_of_editions(item.span.stream) {
        return item.vouchers;
    }
    let Form::Edition(imprint) = disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes())?.form else { return None };
    Some([imprint.publisher(item.span, membership)?, imprint.witness])
}

pub(crate) fn note_forked(cx: &mut Context, stream: Stream) {
    let mut review: Review = cx.disk.load(Table::State, KEY).unwrap_or_default();
    if review.found.forked.len() < MAX_STREAMS && review.found.forked.insert(stream) {
        cx.disk.save(Table::State, KEY, &review);
        forks::review_soon(cx);
    }
}

/// A shelter's findings as of its last review. Other devices make none.
pub(crate) fn last_found(disk: &dyn Disk, role: Role) -> Option<Disputes> {
    (role == Role::Shelter).then(|| disk.load::<Review>(Table::State, KEY).unwrap_or_default().found)
}

impl Review {
    /// Brings the suspects up to date with the log and the rulings. Returns whether there are more to open.
    fn open_suspects(&mut self, disk: &dyn Disk, log: &Log, membership: &Membership) -> bool {
        let is_suspect = |&item: &(Offset, &Item)| {
            let vouchers = vouchers_of(disk, log, membership, item);
            vouchers.is_some_and(|vouchers| vouchers.iter().all(|&device| membership.is_revoked(device)))
        };
        let items = log.items_from(0).take_while(|_| membership.verdicts.has_revocations());
        let mut suspects = BTreeMap::from_iter(items.filter(is_suspect).map(|(offset, item)| (offset, item.span)));
        // A revocation may have been annulled, or a whole segment may have taken its core's place.
        self.suspects.retain(|offset, _| suspects.remove(offset).is_some());
        for (&offset, &span) in suspects.iter().take(CORES_A_STEP) {
            self.suspects.insert(offset, Suspect::open(disk, log, offset, span));
        }
        suspects.len() > CORES_A_STEP
    }

    fn is_confirmed(&self, membership: &Membership, core: &Fingerprint) -> bool {
        self.found.confirmed.contains(core) || membership.is_confirmed(core)
    }

    /// Compares disputed cores with the whole segments that the log has. Returns whether there are more to compare.
    fn confirm_cores(&mut self, disk: &dyn Disk, log: &Log, membership: &Membership) -> bool {
        let mut disputed =
            BTreeSet::from_iter(membership.disputed_cores().chain(self.suspects.values().map(|it| it.core)));
        self.refuted.retain(|core| disputed.remove(core));
        // An edition has no writers' signatures either, though the log keeps it with the segments.
        let is_whole =
            |span: Span| span.length().is_some() && !log.cuts().is_of_editions(span.stream) && log.retains(span);
        disputed.retain(|(span, core)| !self.is_confirmed(membership, core) && is_whole(*span));
        for &(span, core) in disputed.iter().take(CORES_A_STEP) {
            if self.found.confirmed.len() == MAX_CONFIRMED {
                return false;
            }
            let mut genuine = Fingerprinter::new(span);
            if log.visit(disk, span, |_, update| genuine.add(update)) && genuine.finish() == core {
                self.found.confirmed.insert(core);
            } else {
                self.refuted.insert((span, core));
            }
        }
        disputed.len() > CORES_A_STEP
    }

    fn list_unconfirmed(&mut self, membership: &Membership) {
        let mut listed = Disputes::default();
        for suspect in self.suspects.values().filter(|it| !self.is_confirmed(membership, &it.core.1)) {
            suspect.bounds.iter().for_each(|&id| listed.add_unproved(id));
            listed.cores.insert(suspect.core);
        }
        (self.found.unproved, self.found.cores) = (listed.unproved, listed.cores);
    }
}

/// Takes one step. Returns what the shelter `me` should announce, if that has changed.
pub(crate) fn review(cx: &mut Context, log: &Log, membership: &mut Membership, me: DeviceId) -> Option<Disputes> {
    let mut review: Review = cx.disk.load(Table::State, KEY).unwrap_or_default();
    let before = encode(&review);
    if review.open_suspects(&*cx.disk, log, membership) | review.confirm_cores(&*cx.disk, log, membership) {
        forks::review_soon(cx);
    }
    review.list_unconfirmed(membership);
    if encode(&review) != before {
        cx.disk.save(Table::State, KEY, &review);
    }
    let mut found = review.found;
    if membership.own_disputes.as_ref() != Some(&found) {
        membership.own_disputes = Some(found.clone());
        membership.revision += 1;
    }
    found.unproved = found.unproved.into_iter().take(MAX_WRITERS).collect();
    // The later cores get their turn as these are confirmed.
    found.cores = found.cores.into_iter().take(MAX_CORES).collect();
    let has_withdrawn = membership.disputes.get(&me).is_some_and(|it| !it.cores.is_subset(&found.cores));
    (has_withdrawn || !membership.knows_of(&found)).then_some(found)
}

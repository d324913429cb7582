//! Telling an old disk from a restart, by what clients and neighbours remember.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use floodline_api::{Doubt, Refusal, Session};
use floodline_disk::Disk;
use floodline_fleet::{Role, SecretKey};
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::sights::AND_MORE;
use super::{History, Moment, Seen};
use crate::camp::election;
use crate::custody::holdings::Holdings;
use crate::link::message::Bond;
use crate::member::{LocalView, Outbox, Recovery};
use crate::repair::catch_up::{CampLogs, CatchUp};
use crate::storage::rows::{decode, encode};
use crate::timers::Timer;
use crate::version::VersionVector;
use crate::{LinkId, Millis, Replica};

const TOKEN: &str = "session token";
/// Room for thousands of streams, where a token usually names a few. It still fits in a request's headers.
const MAX_TOKEN_BYTES: usize = 40 << 10;
/// Beyond this many writers, a token usually names the offsets of the whole view instead, which is shorter.
const MAX_TOKEN_WRITERS: usize = 48;
/// A shelter shows updates at offsets that only it has. If its disk is lost, their writers hand them in again at other
/// offsets. So its token names writers for as long as it fits in a cookie's 4,096 characters, which is about 200 writers.
const MAX_COOKIE_PAST_BYTES: usize = 2800;

/// What a client has been shown and has written at one device.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Token {
    device: DeviceId,
    frontier: VersionVector,
    /// The same past, more exactly.
    seen: Seen,
    moment: Option<Moment>,
    last_write: Option<UpdateId>,
    shown: u32,
    /// This device issued it. Any other token, such as one from before tokens had tags, can make its own client wait,
    /// and changes nothing on the device.
    #[serde(skip)]
    is_authentic: bool,
    /// The session goes back to a lost disk, and the device has yet to take back all that it wrote there. This is one
    /// more byte before the tag, so that tokens from before it can still be read.
    #[serde(skip)]
    awaits_recovery: bool,
}

impl Token {
    pub fn parse(session: &Session, secret: &SecretKey) -> Result<Self, Refusal> {
        let bytes = URL_SAFE_NO_PAD.decode(&session.0).ok().filter(|bytes| bytes.len() <= MAX_TOKEN_BYTES);
        let token = bytes.and_then(|bytes| {
            let token: Self = decode(&bytes)?;
            let signed = bytes.split_last_chunk().filter(|(body, tag)| secret.tag(TOKEN, body) == **tag);
            let awaits_recovery = signed.is_some_and(|(body, _)| body.len() > encode(&token).len());
            Some(Self { is_authentic: signed.is_some(), awaits_recovery, ..token })
        });
        token.ok_or_else(|| Refusal::Invalid("that is not a session token: send back the last one, or none".into()))
    }

    /// A hub has all that the client saw, and the cache is as new as that hub.
    pub fn vouch(&mut self) {
        self.frontier = VersionVector::default();
    }

    pub fn session(&self, secret: &SecretKey) -> Session {
        let mut bytes = encode(self);
        if self.is_authentic {
            bytes.extend(self.awaits_recovery.then_some(1));
            bytes.extend(secret.tag(TOKEN, &bytes));
        }
        Session(URL_SAFE_NO_PAD.encode(bytes))
    }
}

/// Another device's token says nothing.
fn has_lived_through(disk: &dyn Disk, me: DeviceId, history: &History, token: &Token) -> bool {
    token.device != me || token.moment.is_some_and(|moment| history.has_lived_through(disk, moment))
}

/// Whether the disk has recorded all that the client was shown.
fn has_recorded(disk: &dyn Disk, me: DeviceId, history: &History, token: &Token) -> bool {
    let is_from_read_only = token.device == me && token.moment.is_some_and(|it| it.1 & AND_MORE != 0);
    has_lived_through(disk, me, history, token) && !is_from_read_only
}

/// The session's last write, if it was made on another disk and this one has yet to answer the session.
fn forgotten_write(
    disk: &dyn Disk,
    outbox: &Outbox,
    me: DeviceId,
    history: &History,
    token: &Token,
) -> Option<UpdateId> {
    token.last_write.filter(|&id| !outbox.write_cursor.written.has(id) && !has_lived_through(disk, me, history, token))
}

/// Issues tokens, and compares them with what the device has now.
#[derive(Clone, Copy)]
pub(crate) struct Sessions<'a> {
    pub local: LocalView<'a>,
    pub now: Millis,
    pub history: &'a History,
    pub recovery: &'a Recovery,
    pub past: &'a CatchUp,
}

impl Sessions<'_> {
    pub(super) fn token(&self) -> Token {
        let (seen, frontier) = (self.history.seen(), self.local.frontier());
        let is_exact = seen.updates.len() <= MAX_TOKEN_WRITERS
            || (!self.local.has_cache() && encode(&(frontier, seen)).len() <= MAX_COOKIE_PAST_BYTES);
        Token {
            device: self.local.me.device,
            frontier: frontier.clone(),
            seen: if is_exact { seen.clone() } else { Seen::everything_in(frontier) },
            moment: self
                .history
                .moment()
                .map(|(run, count)| (run, count | if self.local.is_read_only { AND_MORE } else { 0 })),
            last_write: self.local.outbox.write_cursor.last,
            shown: self.history.records_shown(),
            is_authentic: true,
            awaits_recovery: false,
        }
    }

    /// Whether the session's own writes may still lack their bodies here. A new session is shown such records as partial.
    pub(super) fn awaits_recovery(&self, token: &Token) -> bool {
        let has_lost_writes = token.awaits_recovery
            || forgotten_write(self.local.disk, self.local.outbox, self.local.me.device, self.history, token).is_some();
        token.device == self.local.me.device && has_lost_writes && self.recovery.is_under_way(self.now)
    }

    /// The token for a reply. A session goes on naming a write from a lost disk, in case this disk is lost too.
    pub(super) fn next_token(&self, last: Option<Token>, awaits_recovery: bool) -> Token {
        let (token, last) =
            (self.token(), last.filter(|last| last.is_authentic && last.device == self.local.me.device));
        let writes = last.and_then(|last| last.last_write).into_iter().chain(token.last_write);
        Token { last_write: writes.max_by_key(|id| id.seq), awaits_recovery, ..token }
    }

    /// What the client has seen, if the view is not known to include it.
    pub(super) fn unproven(&self, token: &Token) -> Option<Seen> {
        let is_proven = has_recorded(self.local.disk, self.local.me.device, self.history, token)
            || token.seen == Seen::default()
            || self.local.vector().covers(&token.frontier)
            || (!self.local.has_cache() && (self.local.log.meets(&token.frontier) || token.seen.is_in(self.local.log)));
        (!is_proven).then(|| token.seen.clone())
    }

    /// Whether a write from a lost disk is back in the view, and the device knows which records it wrote there.
    fn has_recovered(&self, write: UpdateId) -> bool {
        (self.local.heads().has(write) || self.local.outbox.is_restored(write))
            && !self.recovery.is_listing_own_records(self.local)
    }

    /// Whether this device's view is behind what it is known to have had.
    pub(super) fn is_behind(&self, token: Option<&Token>) -> bool {
        let behind = |token: &Token| {
            forgotten_write(self.local.disk, self.local.outbox, self.local.me.device, self.history, token)
                .is_some_and(|id| !self.has_recovered(id))
                || self.unproven(token).is_some()
        };
        let forgotten = self.past.heads.lasts().any(|write| !self.local.remembers(write));
        forgotten || self.past.is_behind(self.local.log.vector()) || token.is_some_and(behind)
    }
}

impl Replica {
    /// What a client saw before the device lost its disk, the device has shown too, and its next write depends on.
    pub(super) fn inherit(&mut self, token: &Token, request: u64) {
        if !token.is_authentic {
            return;
        }
        let forgot_write =
            forgotten_write(&*self.cx.disk, &self.outbox, self.me.device, &self.history, token).is_some();
        let forgot_moment = token.moment.is_some_and(|moment| !self.history.has_lived_through(&*self.cx.disk, moment));
        if token.device == self.me.device
            && (forgot_write || forgot_moment || token.shown > self.history.records_shown())
        {
            self.note_forgotten_records(request);
        }
        if !has_recorded(&*self.cx.disk, self.me.device, &self.history, token) {
            if !self.is_read_only && token.moment.is_some() {
                // This disk may be a backup from before the client was shown newer counts.
                Counts::forget(&mut *self.cx.disk);
            }
            let updates = token.seen.updates.lasts();
            self.recorder().note_past(&token.seen.base, Some(updates.chain(token.last_write)));
        }
    }

    /// A peer has said what it has.
    pub(crate) fn suspect_past(&mut self, id: LinkId, theirs: &VersionVector) {
        // A peer that has been in another district has segments that this log needs only as editions.
        let theirs = &theirs.iter().filter(|&(stream, n)| n > self.log.cuts().covered(stream)).collect();
        if let Some(peer) = self.links.peer(id).filter(|peer| peer.bond == Bond::Camp) {
            self.past.note_camp_log(peer.device, theirs, self.log.vector(), self.me.role == Role::Shelter, self.cx.now);
        } else {
            self.past.note_far_log(theirs, self.log.vector());
        }
        if self.past.is_waiting() {
            self.cx.timers.set(Timer::Lag, self.cx.now);
        }
    }

    /// A peer has a receipt of this device's that its disk does not remember.
    pub(crate) fn learn_of_past(&mut self, pledged: &Holdings) {
        if self.me.role == Role::Shelter {
            self.past.note_receipt(&mut *self.cx.disk, &pledged.ends(), self.log.vector(), self.cx.now);
            self.cx.timers.set(Timer::Lag, self.cx.now);
        }
    }

    /// Makes do with what the log has.
    pub(super) fn give_up_past(&mut self) {
        self.past.stop_waiting(&mut *self.cx.disk);
        election::reconsider(&mut self.cx);
        self.cx.timers.set(Timer::Requests, self.cx.now);
    }

    /// A peer has sent all that it can. What even a vehicle did not bring may be gone for good.
    pub(crate) fn settle_past(&mut self, id: LinkId) {
        if self.exchanges.has_caught_up_with(&self.log, id) {
            self.note_caught_up_after_repair(id);
            if self.strays.spans().next().is_none() {
                // The peer has made good what it could of any marks of "do not disclose" that were lost.
                super::settle_doubt(&mut *self.cx.disk, Doubt::PartOfADrive);
                if !self.withholding().is_rolled_back() {
                    super::settle_doubt(&mut *self.cx.disk, Doubt::Repaired);
                }
            }
            if self.past.is_behind(self.log.vector()) && self.links.peer(id).is_some_and(|peer| peer.bond != Bond::Camp)
            {
                self.give_up_past();
            }
        }
        self.review_past();
    }

    /// The log has grown or time has passed, and the device may have caught up.
    pub(crate) fn review_past(&mut self) {
        if !self.past.is_waiting() {
            return;
        }
        let mut camp = CampLogs::default();
        for (&id, exchange) in self.exchanges.iter() {
            if self.links.peer(id).is_some_and(|peer| peer.bond == Bond::Camp) {
                camp.union.merge(&exchange.confirmed);
                camp.is_any_drained |= exchange.peer_drained;
            }
        }
        self.past.review(&mut *self.cx.disk, self.log.vector(), &camp, self.cx.now);
        if let Some(at) = self.past.next_review(self.cx.now) {
            self.cx.timers.set(Timer::Lag, at);
        }
        election::reconsider(&mut self.cx);
        self.cx.timers.set(Timer::Requests, self.cx.now);
    }
}

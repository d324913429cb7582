//! Telling an old disk from a restart, by what clients and neighbours remember.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use floodline_api::{Refusal, Session};
use floodline_disk::Disk;
use floodline_fleet::SecretKey;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::sights::AND_MORE;
use super::{History, Moment, Seen};
use crate::Millis;
use crate::member::{LocalView, Outbox, Recovery};
use crate::repair::RepairWait;
use crate::repair::catch_up::CatchUp;
use crate::storage::rows::{decode, encode};
use crate::version::VersionVector;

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

    /// This disk may be a backup from before the client was shown newer counts.
    pub fn may_have_newer_counts(&self) -> bool {
        self.moment.is_some()
    }

    pub fn record_past(&self, mut recorder: super::history::Recorder) {
        recorder.note_past(&self.seen.base, Some(self.seen.updates.lasts().chain(self.last_write)));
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
    pub repair_wait: &'a RepairWait,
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

    /// Whether this device's view is behind what it is known to have had, by more than a new write can depend on.
    pub(super) fn is_behind(&self, token: Option<&Token>) -> bool {
        let behind = |token: &Token| {
            forgotten_write(self.local.disk, self.local.outbox, self.local.me.device, self.history, token)
                .is_some_and(|id| !self.has_recovered(id))
                || self.unproven(token).is_some()
        };
        let forgotten = self.past.heads.lasts().any(|write| !self.local.remembers(write));
        // A new write can depend on what was on another disk. It would wait in vain for what was not.
        let is_unbounded = !self.repair_wait.awaits_remembered(&self.past.lacked(self.local.log));
        forgotten || is_unbounded || token.is_some_and(behind)
    }

    /// Whether the token shows that this device has had a disk which knew of more records.
    pub(super) fn has_forgotten(&self, token: &Token) -> bool {
        let LocalView { disk, me, outbox, .. } = self.local;
        let forgot_write = forgotten_write(disk, outbox, me.device, self.history, token).is_some();
        let forgot_moment = token.moment.is_some_and(|moment| !self.history.has_lived_through(disk, moment));
        let forgot_records = token.shown > self.history.records_shown();
        token.is_authentic && token.device == me.device && (forgot_write || forgot_moment || forgot_records)
    }

    /// Whether the client was shown something that this disk has not recorded.
    pub(super) fn must_inherit(&self, token: &Token) -> bool {
        token.is_authentic && !has_recorded(self.local.disk, self.local.me.device, self.history, token)
    }
}

//! The checks that every receiver makes of a write's contents. Its writer makes the same ones before it signs.
//!
//! Each of a device's writes depends on the one before, so one that receivers refused would strand all the later ones.

use floodline_context::fault::Fault;
use floodline_membership::Membership;
use floodline_record::{Body, MAX_WRITE_BYTES, Update};

use crate::verifying::check_right_to_settle;

/// An update and its body that have passed those checks. Only this can be [signed](crate::Handed::sign).
pub struct WellFormed {
    update: Update,
    body: Option<Body>,
}

impl WellFormed {
    pub fn check(update: Update, body: Option<Body>, membership: &Membership) -> Result<Self, Fault> {
        check_summary(&update, membership)?;
        check_body(&update, body.as_ref(), membership)?;
        Ok(Self { update, body })
    }

    pub fn update(&self) -> &Update {
        &self.update
    }

    pub fn body(&self) -> Option<&Body> {
        self.body.as_ref()
    }

    pub(super) fn into_parts(self) -> (Update, Option<Body>) {
        (self.update, self.body)
    }
}

pub(super) fn check_summary(update: &Update, membership: &Membership) -> Result<(), Fault> {
    if update.is_well_formed() { check_right_to_settle(membership, update) } else { Err(fault_in([update])) }
}

pub(super) fn check_body(update: &Update, body: Option<&Body>, membership: &Membership) -> Result<(), Fault> {
    if body.is_some_and(|body| body.bytes() + body.0.len() > 2 * MAX_WRITE_BYTES) {
        return Err(Fault::Garbled);
    }
    let is_erased = body.is_some_and(Body::is_tombstone) && membership.erasures.condemned.get().takes_text_of(update);
    if is_erased || update.matches(body) { Ok(()) } else { Err(Fault::Forged) }
}

/// Why these updates are refused, given that not all of them are well formed.
pub(super) fn fault_in<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Fault {
    let mut malformed = updates.into_iter().filter(|update| !update.is_well_formed()).peekable();
    let is_honest = malformed.peek().is_some() && malformed.all(|update| update.without_repeated_notes().is_some());
    if is_honest { Fault::RepeatedNote } else { Fault::Garbled }
}

//! The exchanges that are under way, one for each link that has one.
//!
//! Each subject in this folder adds the methods that need no more than the exchanges and their arguments.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use super::Exchange;
use crate::LinkId;
use crate::link::message::Bond;

#[derive(Default)]
pub(crate) struct Exchanges(BTreeMap<LinkId, Exchange>);

impl Deref for Exchanges {
    type Target = BTreeMap<LinkId, Exchange>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Exchanges {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Exchanges {
    pub fn has_contact(&self) -> bool {
        self.values().any(|exchange| exchange.bond != Bond::Camp)
    }
}

//! The exchanges that are under way, one for each link that has one.
//!
//! Each subject in this folder adds the methods that need no more than the exchanges and their arguments.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use super::Exchange;
use crate::link::message::Bond;
use crate::membership::Membership;
use crate::thin::SealPace;
use crate::{LinkId, headquarters};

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
        self.values().any(|exchange| !matches!(exchange.bond, Bond::Camp | Bond::Thin))
    }

    pub fn is_thin(&self, id: LinkId) -> bool {
        self.get(&id).is_some_and(|exchange| exchange.bond == Bond::Thin)
    }

    pub fn is_paced(&self, id: LinkId) -> bool {
        self.get(&id).is_some_and(Exchange::is_paced)
    }

    /// How often this device may seal for the sake of its paced links, if it has any. The slowest of them decides.
    pub fn paced_seal_interval(&self, membership: &Membership) -> Option<SealPace> {
        let thin = self.values().filter_map(|it| it.class).map(|it| it.seal_every(membership.shelter_sites().len()));
        thin.max()
            .map(SealPace::with_burst)
            .or_else(|| self.values().any(|it| it.is_via_headquarters).then(|| headquarters::seal_pace(membership)))
    }
}

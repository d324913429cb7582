//! The camp for a new place, on a handheld that has left the camp in which it was enrolled.
//!
//! A place with no camp is read as being in its writer's home camp. A certificate cannot follow its device, so the form says
//! where the device is now, in an input that staff can see and correct.

use std::collections::BTreeSet;

use floodline_fleet::Role;

use super::form::{CAMP, Typed};
use crate::visit::Visit;

impl Visit {
    /// The camp of the shelters that this handheld is linked to, if they are all of one other camp.
    async fn host_camp(&self) -> Option<String> {
        let handle = Some(&self.desk.handle).filter(|handle| handle.claims().role == Role::Handheld)?;
        let neighbours = self.device.status().await.ok()?.neighbours.into_iter();
        let shelters = BTreeSet::from_iter(neighbours.filter(|it| it.role == Role::Shelter.name()).map(|it| it.name));
        shelters.first()?;
        let known = handle.devices().await.ok()?.into_iter().map(|it| it.enrolled);
        let mut camps = BTreeSet::from_iter(known.filter(|it| shelters.contains(&it.name)).filter_map(|it| it.camp));
        camps.pop_first().filter(|camp| camps.is_empty() && camp != self.device.camp())
    }

    /// Fills in the camp of a form for a new record.
    pub(super) async fn with_camp(&self, mut form: Typed) -> Typed {
        if form.get(CAMP.field).is_empty() {
            form.0.extend(self.host_camp().await.map(|camp| (CAMP.field.into(), camp)));
        }
        form
    }
}

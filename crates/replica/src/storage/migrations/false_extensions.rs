//! Reopens a kiosk that release 0.3.0 closed for an extension that was only its own note on an oddly named field.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;
use floodline_record::Update;

use crate::extensions;
use crate::hub::Waiting;
use crate::log::Log;

/// An extension is forgotten only if the device still has the write that passed for it, and has no true one.
pub(super) fn forget_false_extensions(disk: &mut dyn Disk, _: &Claims) {
    if !extensions::has_noted_any(disk) {
        return;
    }
    let (log, mut false_ones, mut true_ones) = (Log::open(disk), BTreeSet::new(), BTreeSet::new());
    let mut sort = |update: &Update| {
        false_ones.extend(update.false_extensions());
        true_ones.extend(update.extensions());
    };
    for (_, item) in log.items_from(0) {
        log.visit(disk, item.span, |_, update| sort(update));
    }
    disk.scan(Table::Waiting, &[], &mut |_, row| {
        Waiting::decode(row).into_iter().for_each(|handed| sort(&handed.write.update));
        true
    });
    for &extension in false_ones.iter().filter(|it| true_ones.iter().all(|other| other.wire != it.wire)) {
        extensions::forget(disk, extension);
    }
}

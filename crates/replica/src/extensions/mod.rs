//! What a device does about the extensions that later releases put in writes and notices. See docs/formats.md.
//!
//! The device carries them like anything else, and notes here which wire versions they came with. Its status asks for an
//! upgrade while any is later than its own, and while such an extension may conceal somebody, the public is shown nobody.
//! The notes do not depend on the device's own version, so an upgrade ends both, and a hub can warn an older member.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use floodline_api::{Doubt, Marks, Upgrade};
use floodline_context::release::Wire;
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{Extension, NoteName, Update};

use crate::doubts::COPIES;
use crate::gossip::state::extension::{Class, ExtensionTopic};
use crate::gossip::state::{NoticeKey, Topic};
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};

/// Followed by an `Extension`.
const SEEN: &[u8] = b"extension ";

fn key(extension: Extension) -> Vec<u8> {
    [SEEN, &encode(&extension)].concat()
}

fn note(disk: &mut dyn Disk, extension: Extension) {
    let key = key(extension);
    for table in COPIES {
        if disk.get(table, &key).is_none() {
            disk.put(table, &key, &[0]);
        }
    }
}

pub(crate) fn has_noted_any(disk: &dyn Disk) -> bool {
    !beyond(disk, Wire(0)).is_empty()
}

/// No write has this extension after all. It stays noted if a notice has it.
pub(crate) fn forget(disk: &mut dyn Disk, extension: Extension) {
    // A person may have overruled it.
    for noted in [extension, Extension { conceals: false, ..extension }] {
        COPIES.into_iter().for_each(|table| disk.delete(table, &key(noted)));
    }
    salvage(disk);
}

/// The extensions that have reached this device, and that a device of this version cannot interpret.
fn beyond(disk: &dyn Disk, wire: Wire) -> BTreeSet<Extension> {
    let keys = COPIES.into_iter().flat_map(|table| disk.keys(table, SEEN));
    keys.filter_map(|key| decode::<Extension>(&key[SEEN.len()..])).filter(|it| it.wire > wire.0).collect()
}

/// These updates have entered the log, or are held back.
pub(crate) fn note_updates<'a>(disk: &mut dyn Disk, updates: impl IntoIterator<Item = &'a Update>) {
    for extension in BTreeSet::from_iter(updates.into_iter().flat_map(Update::extensions)) {
        note(disk, extension);
    }
}

/// This notice has been pinned. A revoked shelter's rulings have no force in any release.
pub(crate) fn note_notice(disk: &mut dyn Disk, membership: &Membership, (topic, author): NoticeKey) {
    if let Topic::Extension(topic) = topic
        && !membership.is_revoked(author)
    {
        note(disk, topic.extension());
    }
}

/// A repair keeps the rulings, and may have lost both copies of the notes on them.
pub(crate) fn salvage(disk: &mut dyn Disk) {
    for key in disk.keys(Table::Notices, &[]) {
        if let Some((Topic::Extension(topic), _)) = decode::<NoticeKey>(&key) {
            note(disk, topic.extension());
        }
    }
}

/// Puts in doubt the marks that will be given to a reader that speaks `wire`, if it may miss a concealment.
pub(crate) fn doubt_marks(disk: &dyn Disk, wire: Wire, marks: &mut Marks) {
    if beyond(disk, wire).iter().any(|it| it.conceals) {
        marks.doubt.get_or_insert(Doubt::NeedsUpgrade);
    }
}

/// A person has decided to show people in spite of what has come so far. The next concealing extension raises the doubt again.
pub(crate) fn overrule(disk: &mut dyn Disk, own: Wire) {
    for extension in beyond(disk, own).into_iter().filter(|it| it.conceals) {
        note(disk, Extension { conceals: false, ..extension });
        COPIES.into_iter().for_each(|table| disk.delete(table, &key(extension)));
    }
}

/// The upgrade that this device needs, if any.
pub(crate) fn upgrade_needed(disk: &dyn Disk, own: Wire) -> Option<Upgrade> {
    let unread = beyond(disk, own);
    Some(Upgrade { wire_version: unread.last()?.wire, may_lack_marks: unread.iter().any(|it| it.conceals) })
}

/// In a rehearsal, an upgraded device extends each of its creates, so that older devices must carry an extension intact.
pub(crate) fn rehearse_write(own: Wire, update: &mut Update, body: Option<&floodline_record::Body>) {
    if own.is_rehearsal() && update.is_create() {
        let field = NoteName::of_extension(Extension { wire: own.0, conceals: false }, "rehearsal");
        update.add_device_notes(vec![(field, true.into())], body);
    }
}

/// Each upgraded shelter also publishes a notice on this topic.
pub(crate) fn rehearsed_topic(own: Wire, role: Role) -> Option<Topic> {
    let topic = Topic::Extension(ExtensionTopic { wire: own.0, class: Class::Routine, key: 0 });
    (own.is_rehearsal() && role == Role::Shelter).then_some(topic)
}

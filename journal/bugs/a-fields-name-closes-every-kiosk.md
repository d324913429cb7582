# A field's name closes every kiosk

Status: fixed

**How it showed.** An unchanged phone added to a field named `~19!/crates`, and then set it. Every kiosk that the edit reached showed nobody, and asked for a release that does not exist. An independent tester, a model, predicted it from the code and reproduced it.

**Cause.** A stocktake's note is named by appending `/~device` to its field, which here gave the name of a concealing extension. A field named `~spared` could take the name of the list of spared values in the same way.

**Fix.** A note's name is a `NoteName`, and a client's field that begins with `~` has none. Such fields are still accepted.
A 0.3.0 device can still write such a note, so a name is not taken for an extension if the same write sets the field that it would be a note on. A migration forgets the false extensions that a device had already noted, which reopens its kiosk.

**Cost.** A later release cannot name an extension after a client's field in the same write. A stocktake of a field that begins with `~` is flagged if any of the record's editors is revoked. A phone that has let go of the false write keeps asking for an upgrade.

**Test.** `a_count_with_an_odd_name_makes_no_extension` and `a_note_that_release_0_3_0_named_as_an_extension_closes_no_kiosk_and_an_upgrade_reopens_one` in `crates/replica/src/extensions/tests.rs`.

# An upgraded phone lacks a departed guest

Status: fixed

**How it showed.** After an upgrade from 0.1.0, a phone's copy of its roster lacks a guest who left earlier, though its shelter has her. It was found by an independent test of upgrades.

**Cause.** `restore_departed_guests` skips phones, and nothing asks for a new copy.

**Fix.** A new step lists each cached roster that lacks a departed guest, and the phone asks its hub for a new copy, as `migrations/remerge.rs` does. That costs one copy of each such roster.

**Test.** `a_phone_gets_a_guest_who_left_before_the_upgrade_from_its_hub` in `crates/replica/src/storage/migrations/departed.rs`.

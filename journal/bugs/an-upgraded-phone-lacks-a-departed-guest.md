# An upgraded phone lacks a departed guest

Status: open

**How it showed.** After an upgrade from 0.1.0, a phone's copy of its roster lacks a guest who left earlier, though its shelter has her. It was found by an independent test of upgrades.

**Cause.** `restore_departed_guests` skips phones, and nothing asks for a new copy.

**Fix.** None has been tried. The cache could ask its hub, as it does in `migrations/remerge.rs`.

**Test.** None yet.

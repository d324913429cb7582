# `--write-again` dropped what a later release had added

Status: fixed

**How it showed.** The upgrading guide admitted it, and a review by a model listed it as a loss under default settings. An extension may be a new kind of mark.

**Cause.** A stand-in is made from the fields that a client can read.

**Fix.** A write with an extension of a later wire version is flagged `needs_upgrade`. It is refused by name, and `carry-on` leaves it listed. `archive write` likewise refuses at a shelter that needs an upgrade.

**What it cost.** Such a write waits until the device is upgraded.

**Test.** `a_write_with_a_later_releases_extension_is_written_again_only_after_an_upgrade` in `crates/replica/src/client/hidden_write_tests.rs`.

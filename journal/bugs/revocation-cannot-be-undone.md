# A stolen shelter could end the fleet for good

Status: fixed

**How it showed.** It revoked an honest phone, and no command undid that. An independent security test found it.

**Cause.** Rulings were never taken back.

**Fix.** `floodline reinstate` posts an annulment that is signed with the fleet's key, and names the rulings that it voids: those on one device, or with `--its-victims` all those by one shelter. A shelter can rule on the same device again afterwards.

**Test.** `the_fleets_key_undoes_a_stolen_shelters_rulings` in `crates/cli/tests/cli/rulings.rs`.

# A reunited person was exported as being where she went missing

Status: fixed

**How it showed.** The importer's kiosk sent her family to the flooded road. It was found by an independent test of the
desk.

**Cause.** A report's place went out with any status.

**Fix.** A place that is older than the status is left out.

**Test.** `an_export_gives_no_disputed_death_no_flooded_place_and_takes_back_a_mistake` in
`crates/lab/tests/desk/pfif.rs`.

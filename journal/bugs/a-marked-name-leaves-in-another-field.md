# A marked name left the desk in a note's place, a roster's place, a supply or free text

Status: fixed

**How it showed.** Independent testers, which were models, read "Tent 12, with Ana Ruiz" in an export, on the web and in a volunteer's lists of rosters and supplies while she was marked. The kiosk gave "with:Ana Ruiz", and her name after an Arabic "and". PFIF's free text was not screened at all.

**Cause.** Each outlet screened for itself, and only the fields that somebody had thought of. Words were split only at a few signs.

**Fix.** Every outlet takes a `Screened` value, and `mentions.rs` finds a name whatever is joined to it. [The design](../screening-every-string.md) has the options.

**Cost and limits.** More strangers are hidden: all the guests of a roster whose place has a marked name in it, until staff rename it. A part of a name, and an id, are not screened. On a device that may lack a mark, supplies and rosters' places are screened only by the marks that it knows of. The design has the cost in time.

**Test.** `a_protected_name_in_any_field_reaches_no_volunteer_no_file_no_paper_and_nobody_outside` in `crates/cli/tests/cli/outlets.rs`, and the tests in `crates/desk/src/mentions.rs`.

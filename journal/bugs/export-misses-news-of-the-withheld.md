# An export gave news of a protected person that came while it ran

Status: fixed

**How it showed.** A sighting that was logged during the export was in the file, with her name and place. It was found
by an independent test at the valley's full size.

**Cause.** The ids to leave out were collected once, at the start.

**Fix.** Each page of the export is screened by name, against the marks as they are after the page was read.

**Test.** `an_export_leaves_out_news_of_a_marked_person_that_comes_while_it_runs` in
`crates/lab/tests/desk/protecting.rs`.

# Forms and import plans showed a protected person without logging it

Status: fixed

**How it showed.** Independent testers, which were models, read a protected woman's name from `/sighting?about=` and `/?link=`, and her bed from an import's plan. The access log had nothing.

**Cause.** A page was logged if it asked for a warning, or if its address had a certain shape.

**Fix.** `witness::shows` notes an entry, and `Entry::title` and `Entry::open` call it, so a page cannot name an entry without it. So do an import's remarks, the list of unread text and the alert on every page. Before the answer leaves, each noted entry is checked and logged, on a page that reports a problem too.

**Cost and limits.** A page that names an entry without a warning makes one more check. Reading the access log's own page now logs the protected people whom it names.

**Test.** `every_route_that_names_a_protected_person_to_staff_logs_it` in `crates/cli/tests/cli/outlets.rs`.

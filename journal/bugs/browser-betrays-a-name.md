# A cookie, the history or another site betrayed a name

Status: fixed

**How it showed.** The kiosk's cookie differed for a withheld name. Addresses and titles kept the names that the public
and staff had sought. A site that pointed its own name at the laptop could search the kiosk. It was found by an
independent test of security.

**Cause.** The session token changes with what a search has read. Searches were sent by GET, titles were names, and the
kiosk ignored `Host`.

**Fix.** The public get no session cookie. Searches are posted, and addresses carry a token in place of the name, which
at the kiosk works once. The kiosk answers only under an address or a local name.

**Cost.** A staff search cannot be bookmarked past a restart, and a public browser no longer notices an old disk.

**Test.** `the_kiosks_headers_tell_nothing_and_it_answers_no_other_sites_name` in `crates/lab/tests/desk/protecting.rs`;
`a_browsers_history_keeps_no_name_and_cannot_show_the_last_visitors_search` in `crates/lab/tests/desk/protecting.rs`.

# `web --host NAME:PORT` started, and refused everybody

Status: fixed

**How it showed.** An independent tester, a model, gave the port at which relatives reach a proxy. Every request got 421.

**Cause.** The setting was compared as text with a request's host, from which the port had been taken.

**Fix.** `SiteName` parses both. A setting that is no host's name is refused at the start.

**Cost and limits.** None.

**Test.** `a_site_reads_its_own_name_as_it_reads_a_requests` in `crates/cli/tests/cli/web.rs`.

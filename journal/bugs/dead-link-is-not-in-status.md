# Status was silent about links that were down

Status: fixed

**How it showed.** In an independent test of links, two dead thin links were named only in the log. Status was silent too about [listed peers that were never dialled](listed-peer-is-not-dialled.md).

**Cause.** Status knew nothing of `thin_links`, and took any datagram from a listed peer for a working link.

**Fix.** A thin link is listed as `thin_link_down` whenever it is not connected, with its last error. A listed peer that a member has dialled in vain is listed as `no_connection`.

**Cost and limits.** Only the end that lists a link can name it. A thin link that goes silent without closing is noticed after 10 minutes by TCP, and 15 on a serial line.

**Test.** `status_names_each_thin_link_while_it_is_down` in `crates/cli/tests/cli/links.rs`.

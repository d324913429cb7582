# Status leaves out links that are down

Status: open

**How it showed.** In an independent test of links, two dead thin links were named only in the log. Status was silent too about [listed peers that were never
dialled](listed-peer-is-not-dialled.md).

**Cause.** From reading the code: `crates/node/src/field/reachability.rs` takes any datagram for a working link, and does not follow `thin_links`.

**Fix.** None has been tried.

**Test.** The repository has no test for this.

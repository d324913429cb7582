# A thin link's peer on the camp's network hid phones that had only IPv6

Status: fixed

**How it showed.** The laptop met none of them, so nothing was custodied. It was found by an independent test of the links, on real processes.

**Cause.** Any link-local address might have been the peer's, so all were ignored.

**Fix.** The peer is known by [its name](thin-radio-is-guessed-from-the-order-of-events.md). Any other sender counts once it has been heard for 5 seconds.

**Test.** `a_phone_with_only_ipv6_is_heard_beside_a_listed_peer` in `crates/node/src/field/thin/networks/tests.rs`.

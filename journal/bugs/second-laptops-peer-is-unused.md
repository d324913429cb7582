# A fixed link was not used if its laptop was not the hub

Status: fixed

**How it showed.** An independent test of links, on real processes, found it. A camp's second laptop had another camp in
`peers`, and nothing crossed that link.

**Cause.** Only a hub linked to other hubs.

**Fix.** The second laptop hears a hub that has no link to its own, and so acts as a [repeater](../repeaters.md).

**Test.** `second-laptop-has-the-only-link.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

# Two groups that touched only at two phones took hours to find each other

Status: fixed

**How it showed.** It was found by reading, when [repeaters](../repeaters.md) were built. A story then showed it: an hour after two camps have settled, a phone of each comes in range of the other for ten minutes, and nothing crosses.

**Cause.** A member was silent except for an announcement of 3 seconds, which came up to a day and a half apart under a laptop. Two members of different hubs heard each other only then.

**Fix.** Every member broadcasts its *membership* once a minute: 8 bytes that are the same for all of one hub's members. One that hears a membership of a hub that its own has no link to
repeats for its hub after 10 to 20 seconds, and the two hubs then meet as they did before. We did not just make the announcements frequent, since each one makes every listener think again about its links.

**Cost.** A datagram of 18 bytes a minute from each member, on each network. A listener can tell which phones have the same hub.

**Test.** `settled-camps-come-to-touch-at-two-phones.story`, in `crates/lab/tests/stories/mended`, fails without the fix.

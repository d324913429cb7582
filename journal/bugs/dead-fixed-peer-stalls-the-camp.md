# A camp went without a hub for 90 seconds when its listed laptop died

Status: fixed

**How it showed.** Phones that heard their laptop's broadcasts, and also had it in `peers`, took 65 to 94 seconds to find each
other after it lost its power or froze. The fix for slow links had caused this. It was found by an independent test of the fixes
to links.

**Cause.** Every fixed peer was given 90 seconds of silence.

**Fix.** A peer whose broadcasts have been heard is on the same network, and gets the usual 4 seconds.

**Test.** `a_fixed_peer_on_the_same_network_is_soon_missed` in `crates/cli/tests/cli/running.rs`.

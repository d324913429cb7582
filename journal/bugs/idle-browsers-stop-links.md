# Idle connections to the desk kept phones from linking

Status: fixed

**How it showed.** With 8,000 of them open, the laptop had no socket left for a link. It was found by an independent test of
security.

**Cause.** HTTP connections had no limit.

**Fix.** There are at most 1,024 from the device itself and 256 from elsewhere. The address with the most gives up its oldest, and
another computer has 60 seconds to send its headers.

**Test.** `the_oldest_idle_connections_give_way` in `crates/cli/tests/cli/strangers.rs`.

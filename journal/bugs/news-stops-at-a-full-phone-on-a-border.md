# News stops at a full phone on a border

Status: open, tried

**How it shows.** Two districts meet only at a camp with no laptop. Its hub, a phone, fills and refuses segments, and news then crosses slowly or not at all.

**Causes.** The hub fetches segments for a carrier that cannot take them. Only a small disk counts as stalled. Each edition that is passed over restarts the wait for the next. A truck takes the same bundles at every pass.

**Attempt.** [A patch](../attempts/full-hub-relays.md) addresses all four. It compiles, and has never been run.

**Tests.** The stories `relay-fills-with-home-segments`, `full-hub-reads-one-edition-a-day` and `large-full-hub-hardly-relays` are expected to fail. The truck that takes the same bundles has no test yet.

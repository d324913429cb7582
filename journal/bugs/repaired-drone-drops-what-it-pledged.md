# A repaired drone dropped a copy that phones had counted on

Status: fixed

**How it showed.** Hostile world 120011214, with `--patchy`, broke `Eviction` and `Pledged`. A write that had been called lasting was left whole on two disks.

**Cause.** In a fleet with few shelters, a vehicle that is short of room may drop a parcel that it never pledged, counting on handhelds. It tells that from its own notices. Damage took those and spared the parcels, so the drone counted on phones that had already let go on its word.

**Fix.** Such a vehicle pledges each parcel that comes through a repair, in the commit that takes it back. It does the same for a parcel that is named in a pledge of its own which only its peers remember, as after a rollback.

**Cost.** A repaired vehicle in such a fleet keeps the parcels that it was only carrying, until firmer holders have them.

**Test.** The story `repaired-drone-keeps-what-it-pledged` in `crates/lab/tests/stories/mended`, which fails at `98ac347`. The case of a rollback has no test of its own.

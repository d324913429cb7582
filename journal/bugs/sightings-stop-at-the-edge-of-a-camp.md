# Sightings did not get through, though radio links could carry them

Status: fixed

**How it showed.** An independent test with partial radio range, on real processes, found it. A truck that heard only
some phones of a camp took and brought nothing. In a camp that was a chain, or two clumps, sightings never reached the
laptop. Where phones ran for 3 seconds in 30, most sightings missed every pass.

**Cause.** Only a hub met vehicles, and nobody relayed to it. A member dealt with a vehicle itself only after 12 hours,
even if its hub was asleep.

**Fix.** [Repeaters](../repeaters.md) give a camp one hub however wide it is, and put vehicles through to it. A device
whose hub has not answered a ping in a second, or that has none, seals what it has and gives it to the vehicle itself.

**Cost.** A pass through a repeater starts about a second late, and moves less if the hops share one radio.

**Test.** `truck-hears-only-the-edge-of-a-camp.story` and `camp-is-a-chain.story` and
`two-camps-touch-only-at-their-phones.story` and `truck-passes-while-the-hub-sleeps.story`, in
`crates/lab/tests/stories/mended`. Each fails without the fix. `floodline-lab hostile --patchy` draws worlds of this
kind, and CI plays some.

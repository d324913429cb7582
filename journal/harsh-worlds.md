# Harsh worlds

Independent tests on real processes lost last copies in ways that no hostile world could show, since those worlds had no drives, no nightly restarts and only text that compresses, and never destroyed the first shelter or truck. `floodline-lab hostile --harsh` adds those conditions. Without the flag, each seed draws the world that it drew before.

Two mistakes in the first draft are worth knowing:

- The first 100 worlds with drives all passed, because the checker knew only of radio contacts, and so judged each camp as a fleet of its own. The sign was that `Arrives` had more than twice as many cases as there were writes. A drive now connects the devices that it goes between, and a test holds the checker to that.
- A fleet of "one or two shelters" could gain a third with its late camp. Those worlds all broke `Lasting` by [a bug that has its own test](bugs/lasting-before-a-late-shelter-is-heard-of.md). The late camp now keeps to the world's number of shelters.

The first 200 worlds found [a stale phone](bugs/full-phone-stays-stale-when-only-drives-come.md). On `e03c634` they did not show the lost copies that the tests on real processes did, which need a full disk at the right moment. Each of those bugs has a test of its own.

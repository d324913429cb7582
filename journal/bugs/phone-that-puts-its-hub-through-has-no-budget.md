# A phone that put its hub through ignored its budget

Status: fixed

**How it showed.** A phone with a budget of 200 KB had its camp's only way out, and passed over 1 MB. It was found by an independent tester, a model.

**Cause.** The meter counted only the device's own links, and not the pipes that it carries for its hub.

**Fix.** The meter counts pipes too, and closes them when the budget is spent. The phone cannot read what crosses, so it tells its hub at what count of bytes the first half ends, in `Tunnel::Metered`.

**Cost.** That message is new in wire version 19. An older hub is not told, so its texts may spend the phone's whole budget, but no more.

**Test.** `a_phone_that_puts_its_hub_through_keeps_to_its_own_budget`.

# A full phone that is the only link between two shelters carries nothing

Status: fixed

**How it showed.** In an independent test, a phone of 1 MB walked between the two shelters of an undivided fleet. After 46 texts it was full, and the other 62 sightings never crossed, not even by name.

**Cause.** With fewer than three shelters and vehicles, a phone can never let go of what it has pledged. A full phone is no keeper, and only in a divided fleet could it carry anything in transit.

**Fix.** Among few shelters, a walker carries segments and bundles in transit, as a vehicle does. That alone changed nothing, because its hub sealed only for vehicles. The hub now also seals when such a walker joins.

**Cost.** Among few shelters, a hub seals more often if full phones come and go. What is written while the walker stays leaves after its next arrival.

**Test.** The story `full-walker-links-two-shelters`.

# An exported text stays on a truck that had carried its core

Status: fixed

**How it showed.** A district was left with two shelters after its texts were lasting. A truck that had already carried their cores took the texts, and gave them to no shelter abroad. Another truck would have.

**Cause.** The truck had meanwhile joined the other district. A whole segment takes its core's offset in the log, so it counted as taken before that move, and as not belonging to the truck's district. Its bundle came after the move, so it did not count as an export either. `offers_for` offers a bundle only if it is one or the other. The story passes if the truck stays a border carrier.

**Fix.** A bundle belongs to the district in which the device took the bundle, wherever it took the core (`Districts::took_since_moving`). That holds for a shelter or a phone that has moved, too.
A first candidate had every vehicle offer all its bundles at home. It left out shelters, and would have spread another district's drive through the district of a truck that never moved.

**Test.** The story `export-stays-on-a-truck-that-had-its-core`.

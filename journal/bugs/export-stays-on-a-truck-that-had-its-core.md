# An exported text stays on a truck that had carried its core

Status: open

**How it showed.** A district was left with two shelters after its texts were lasting. A truck that had already carried their cores took the texts, and gave them to no shelter abroad. Another truck would have.

**Cause.** By reading the code: the truck had meanwhile joined the other district. A whole segment takes its core's offset in the log, so it counted as taken before that move, and as not belonging to the truck's district. Its bundle came after the move, so it did not count as an export either. `offers_for` offers a bundle only if it is one or the other. The story passes if the truck stays a border carrier.

**Test.** The open story `export-stays-on-a-truck-that-had-its-core`.

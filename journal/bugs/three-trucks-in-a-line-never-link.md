# A vehicle that heard two others linked to only one

Status: fixed

**How it showed.** An independent test parked three trucks in a line, with the middle one ranking lowest. Two of them never linked, so writes stayed on two disks, and a shelter at one end never had those from the other end.

**Cause.** Vehicles that wait together all link to the first of them in rank. Each assumed that the others could hear its own choice.

**Fix.** A vehicle's beacon lists the vehicles that it has dialled. A vehicle also dials any better one that has not linked to its first within 10 seconds.

**Cost.** A vehicle's beacon can be a few bytes longer.

**Test.** The story `three-trucks-in-a-line-all-link`.

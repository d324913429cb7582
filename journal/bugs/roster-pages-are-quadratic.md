# Pages that list guests took time in proportion to the square of a roster

Status: fixed

**How it showed.** Each page was timed with 500 and with 5,000 guests. A roster's page went from 0.08 to 3.4 s of CPU, its printout from 0.06 to 3.1, the export of rosters from 0.13 to 3.4, and the page of those waiting from 0.14 to 2.7. The access log took 4.7 s.

**Cause.** For each guest, the first three went through all the roster's fields, to find an import's details that a guest never has. The other two read the roster again for each guest.

**Fix.** Guests skip that look, and a page reads each roster once. With 5,000 guests, those five now take 0.4, 0.7, 1.6, 0.2 and 0.2 s.

**Cost.** None.

**Test.** The pages' existing tests check what they show. None counts their work.

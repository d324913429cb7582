# A phone with no copy of a record leaves a short value that an edit names

Status: open

**How it showed.** An independent tester, a model, had a 1 MB phone find a report by a search, and restart with no hub and no copy. An edit of `contact` and `status`, with that update in `seen`, left the old contact as a dispute. The reply listed it in `spared`, and nothing was lost. An edit of `contact` alone replaces it, and release 0.3.0 replaced both.

**Cause.** This is the price of [another fix](forgotten-text-counts-as-read.md). With no copy, the phone cannot tell which of an update's values were long, so `spare_unknown_texts` spares every field.

**What is left.** All of it. Undoing that fix would lose unread texts, which is worse. The phone would have to remember on its disk which updates it has shown whole.

**Test.** There is none yet.

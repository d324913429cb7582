# A record took over 99 hours to be whole at three shelters

Status: open, not reproduced

**How it showed.** In one run of CI at `f554f132`, on a busy machine, the scene `short` of `tools/promise-check` found one record short of three shelters after 2, 19 and 99 hours of tours. It was whole after 324 hours, which is the last survey, so the run passed and its record was removed.

**Cause.** It is unknown. Six more runs of that program passed. The times fit a text that failed to spread within its district: a shelter asked for such a text only after 120 hours. That is from reading the code. The wait is now 48 hours in every fleet (`ASK_AFTER`), and texts from other districts [come unasked](../addenda.md). At `c09a62e8`, one run of the scene had settled at its first survey, after 2 hours.
Since the failure, stories have shown and fixed three ways in which a note waited days for an ask: [a relay that dropped it](relay-loses-notes.md), [a walker](walker-carries-no-note-across-a-border.md) and [a drive](drive-brings-a-note-to-one-shelter-only.md). The failed run's record is gone, so none can be shown to be its cause.

**Test.** There is only that scene, and no expected failure.

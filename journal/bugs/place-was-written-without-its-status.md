# A place was written without its status, and equal accounts were disputed

Status: fixed

**How it showed.** Keeping a corrected place against "dead at the morgue" gave "dead" at the corrected place. Two desks that settled a dispute in the same way made a new one. Undoing a reunion that had replaced a dispute gave one status, "alive or dead", which no button settled.

**Cause.** An edit of a place did not write the status again, so a rival's status replaced it everywhere. A settled status carried no `follows`, so it passed for an API client's, written apart from the other desk's place. A reunion noted the statuses as joined text.

**Fix.** An edit of any part writes the whole account. A status and a place are apart only if no writer gave that pair together. A reunion notes every account, and undoing it writes each again.

**Cost and limits.** A place that is corrected while another desk changes the status now disputes the status too, so a report can stay on the missing list until staff keep one account. An imported or a revoked device's status is not written again, since that would pass it off as the desk's.

**Test.** The tests `d6_` to `d8_` in `crates/lab/tests/desk/accounts.rs`.

# A wiped phone's receipt counted for 30 minutes after it had rejoined

Status: fixed

**How it showed.** The journal listed it as a known shortfall.

**Cause.** A hub looked for members that had pledged something, and had no log, only when it tidied.

**Fix.** It also looks whenever a member joins. The member then hears of its old receipt, and takes it back.

**Test.** `a_wiped_handheld_takes_back_its_receipt_as_soon_as_it_joins` in `crates/replica/src/hub/mod.rs`.

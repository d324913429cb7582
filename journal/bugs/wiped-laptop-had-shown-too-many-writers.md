# A wiped laptop goes on refusing a session that had seen over about 250 writers

Status: open

**How it showed.** It was a documented limit, with a story but no file here. `--new-session` ends the refusal.

**Cause.** The session has been shown more writers than its token can name, so the token names positions. The last of those are lost with the laptop's disk, though the phones hand every write in again.

**Test.** The story `wiped-laptop-had-shown-too-many-writers`, in `crates/lab/tests/stories/open`, is expected to fail.

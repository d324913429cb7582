# Two lost blocks of the log cost every later commit

Status: fixed

**How it showed.** Reading the code showed it, and the documents admitted it. Damage to the log that its parity could not undo lost all the commits from there on, though most of their frames were intact. If a power cut had taken the mark too, nothing said so.

**Cause.** SQLite drops all that follows a bad frame.

**Fix.** Two dropped commits cannot come from a power cut, so a start reports damage. The repair then takes the intact rows of the dropped frames too, for the tables whose rows stand alone: own writes, waiting writes, retry keys, notices and the desk's rows. Others' updates come again from their holders.

**Test.** `two_lost_blocks_of_the_log_cost_only_the_rows_that_were_in_them` in `crates/store/tests/store.rs`.

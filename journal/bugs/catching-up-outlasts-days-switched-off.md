# "Catching up" outlasted any number of days switched off

Status: fixed

**How it showed.** The scene `lapse` of `tools/audit` found that a lone phone which had lost its disk still said "catching up" after a day switched off. The documents were then narrowed to a day of running.

**Cause.** The wait counted only running time.

**Fix.** Each start is charged for the time since the last save, by the time of day. A clock that is set forward while the phone is off ends the wait early, and the phone then answers as it would have after a day.

**Test.** The story `a-day-switched-off`. The scene itself was not played again.

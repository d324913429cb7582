# An import assumed "alive and public" unless one column said otherwise

Status: fixed

**How it showed.** "Deceased" or "DO NOT DISCLOSE" in a note, a title or PFIF's prose was imported with no question, and the kiosk gave the person's place. A death was also dropped by an older date or a settled check-out, and a twin that had been corrected escaped her death or her mark.

**Cause.** Only unused columns were searched, and only for listed words. A death was a kind of check-out, and twins were hidden but never linked.

**Fix.** `exchange/understanding.rs` lists what is understood, so an unknown language waits for a person. Everything else is stored as unread text, which gives "Ask at the desk" until staff clear it.
These marks only grow, since replacing one through `seen` would also replace the disputed values of the same update. Twins are linked on reading, through their rosters' shared import key, so stored data needs no migration.
The first version made every round trip of PFIF between fleets wait, because an export writes "Stadium (North)". That form, and a note that says only "Seen" or "Safe", are now understood.

**Limits.** A PFIF row that is left out for a flaw can still drop its death. People whom an earlier release imported are not screened. Imported ids are not derived, so the code for twins remains: a record's id is that of its create, and deriving it needs a change in the replica. No cost in time or bytes was measured.

**Tests.** `crates/lab/tests/desk/unread.rs`.

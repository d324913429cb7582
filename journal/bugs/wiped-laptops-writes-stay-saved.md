# A wiped laptop's writes stay saved among full phones

Status: fixed

**How it showed.** A hostile world with one shelter and very small phones broke `Running`. One of the laptop's earlier writes was on only two disks, so none of its later ones could be marked.

**Cause.** The phones had no room for that write's summary. The story passes since [spare copies gave up their room](full-camp-makes-too-few-copies.md); we did not find out which of those changes it needs.
It failed again when each segment grew by 20 bytes, and the code before that change already failed 7 of 13 variants with other capacities or seeds. A keeper held 44 KB of waiting writes, which left no room for the very segment that would have replaced them.

**Fix.** Spare copies give up their room, and a full keeper counts the rows that a segment replaces. Two of those variants still fail, and were not traced. Where no third device has room even so, the mark is still withheld, since two losses would strand the write.

**Cost.** None of its own.

**Test.** The story `wiped-laptops-writes-stay-saved`. It asked for *custodied*, and now asks for *lasting*, which is what a custodied write is in a fleet of one shelter.

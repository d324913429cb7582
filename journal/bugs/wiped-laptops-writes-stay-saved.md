# A wiped laptop's writes stay saved among full phones

Status: fixed

**How it showed.** A hostile world with one shelter and very small phones broke `Running`. One of the laptop's earlier writes was on only two disks, so none of its later ones could be marked.

**Cause.** The phones had no room for that write's summary. The story passes since [spare copies gave up their room](full-camp-makes-too-few-copies.md); we did not find out which of those changes it needs.

**Fix.** The same. Where no third device has room even so, the mark is still withheld, since two losses would strand the write.

**Cost.** None of its own.

**Test.** The story `wiped-laptops-writes-stay-saved`. It asked for *custodied*, and now asks for *lasting*, which is what a custodied write is in a fleet of one shelter.

# Carrying on leaves out long values of records that the phone only read

Status: open

**How it showed.** An independent test of the core destroyed a camp but for one phone, and told that phone to carry on. The long texts, and a guest's long name, of records that it had only read did not reach the other shelter.

**Cause.** It has not been confirmed. The phone holds such records only as leases.

**Fix.** None has been tried.

**Test.** The repository has none yet.

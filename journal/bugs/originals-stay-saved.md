# A write that has been written again stays saved on its writer

Status: fixed

**How it showed.** After many repairs, a phone listed seven writes as not yet custodied, though both shelters showed what they said. An independent test of the operator's commands found it.

**Cause.** The writes follow one that is lost, so they are held back, and the shelters show only their stand-ins. A receipt speaks of a place, and the originals never get one. Their writer keeps them, and counts them, for good.

**Fix.** A write that has a stand-in is left out of the status, and no longer holds up a release. The stand-in is counted instead, on the device that wrote it.
No message was needed: a stand-in is an edit to the original's record, so a phone finds a shelter's in its own copy. The original is still kept, in case its past turns up.

The stage of a write that its own device has written again is that of its stand-in. If a shelter wrote it again, the original's stage stays *saved*, since its device has seen no receipt for either. That shelter knows the stand-in's.

**Test.** `a_write_that_its_device_has_written_again_is_as_safe_as_its_stand_in` and `a_write_that_a_shelter_has_written_again_stops_counting_on_its_device`, in `crates/replica/src/client/rewritten.rs`.

# A drone in a small fleet fills for good

Status: open, tried

**How it showed.** The journal listed it, and a story showed it: with two shelters and one drone, the drone stopped carrying bodies once it was full. Summaries still crossed, and new writes stayed custodied in their camp.

**Cause.** A device lets go only when three of a firmer role hold a write, so that no two devices count on each other. With two shelters and no truck, the drone's copy was the third for ever.

**Fix.** In such a fleet, a vehicle that is over 60% full leaves out of its notices any parcel that three others have pledged, and handhelds pledge their parcels at once when they hear that it is that full.
A pledged copy is let go only on the word of notices, so none rests on the drone's, and the drone can drop the parcel after delivery (`cargo/transit.rs`). The custody model explores that rule too.

The drone must still pledge what has no three other holders when it takes it, or that write would not be called custodied. So a camp of one or two devices can still fill it,
as can passes that end before the keepers' pledges have crossed. A drone that was full before the upgrade stays full.

An independent test of the fix found that one large load could also fill a vehicle before the camp had heard that it was short of room. Now the vehicle publishes its anchor with the parcel that takes it over 60%, and the phones pledge
on hearing that. The change of timing brought out [another bug](writes-on-three-disks-stay-saved.md) in hostile world 90078516, which is fixed too.

**Cost.** Handhelds keep the third copies that the drone would have taken over between 60% and 76% of its disk. Its receipts come 3 seconds later.

**Test.** `mended/drone-fills-for-good.story` and `mended/one-load-takes-a-drone-from-half-full-to-full.story` fail without the fixes. `open/drone-fills-with-the-writes-of-a-camp-of-two.story` is expected to fail. All are in `crates/lab/tests/stories`.

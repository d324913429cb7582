# With laptops in only one or two camps, a record ended whole at fewer than three of them

Status: fixed

**How it showed.** In an independent check of the promises, two camps had two laptops each, and one in each was off while a truck brought a sighting. Ten days later it was still whole at only two of the four.

**Cause.** A parcel is lasting once every camp that has a shelter has it, up to three, and a lasting parcel was not offered to a camp's other laptop. The checker had the same gap: `WholeAtThree` counted camps.

**Fix.** Where fewer than three camps have a shelter, a parcel is offered to any shelter that lacks it until three have it (`offers_for`). The checker now expects three shelters, or all that there are.

**Cost.** One or two more copies of each body in such a fleet.

**Test.** `mended/second-laptops-were-off.story`, in `crates/lab/tests/stories`, fails without the fix.

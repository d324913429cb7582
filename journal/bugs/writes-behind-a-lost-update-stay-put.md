# Writes behind an update that is gone everywhere stay on the vehicle that has them

Status: open, partly fixed

**How it showed.** [An earlier study](../blocked-slices.md) left it. A camp of three is destroyed, and damage takes an early slice on the one truck that has its news. The later slices' writes do not depend on
what is gone, and still reach no shelter. That happened in 8 of 400 small random stories with those four losses.

**Cause.** A write can be given another place only with its own signature and dependencies, which a slice leaves out. A camp with two keepers never sent those *pasts* to a vehicle.

**Fix.** Every camp now sends them to the first vehicle that takes a slice, after the bodies. None of the same 400 stories fails. If the pass is full or is cut short, the pasts do not cross, and the bug remains:
4 of 300 stories with passes of under 2,500 bytes. Sending them ahead of the slices would close that, but would make each summary about five times as long on its first crossing. Every short pass would then carry
fewer sightings, to guard against four losses at once, so we did not.

A vehicle that never got the pasts now [lists those writes as stranded](whole-write-stays-on-a-damaged-truck.md), and a person can have them written again. They are on one disk until then.

**Cost.** Each write's signature and dependencies cross one pass, if it has room to spare. In `gorge --cut-off --seed 1`, the contacts moved 295 MB where they had moved 277, and a flooded update
cost 34.6 bytes where it had cost 23.2. The times to find were the same.

**Test.** `stories/mended/camp-of-three-drowns-and-its-truck-is-damaged.story` fails without the fix.
`known_bug_writes_stay_on_a_damaged_truck_when_their_camp_drowns_after_full_passes`, in `promises.rs`, is expected to fail. Both are in `crates/lab/tests`.

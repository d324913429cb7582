# An undo erased staff's details of a guest, or kept a thief's, if one edit touched two guests

Status: fixed

**How it showed.** In an independent attempt to break the undo, staff corrected a child's age from 70 to 7, and a thief then moved her and another guest in one edit. After the undo she was 70 again, and on the kiosk.

**Cause.** An edit names what it replaces for all its fields together. The undo took the first named update that had ever written the guest for her earlier value, and so blamed this edit for every change since.

**Fix.** It takes a named value that stood in that field just before the edit. If a concurrent edit had replaced those, it takes the latest that is named.

**Test.** `details_are_traced_through_an_edit_of_two_guests` in `crates/replica/src/undoing/mod.rs`.

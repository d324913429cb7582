# Outside cases for an upgrade, mixed versions and staff

Apply [the patch](outside-cases-release-0-3-0.patch) with `patch -p1` in the folder that has `checks/`, after the other patches for outside cases. [The results](../checking-release-0-3-0.md) have a file of their own.
The two adapted cases of `ops` have [an independent review](../checker-reviews.md). Nobody but its author has reviewed the rest.

| part | what it does |
| --- | --- |
| `ops-cannot-revoke-new-volunteer` and `ops-cannot-revoke-late-device` | A revoked device now locks itself, so its false sighting was refused before it was written. It now writes out of range, and then comes to the shelter. The limit and the verdict are the same, and a new control demands that the two met |
| `upgrade-two-districts` and `upgrade-documented-commands` | They upgrade a fleet from `c3f2551`, and compare that program's documented commands. `FLOODLINE_C3F2551` is that program, `CRASH_C` is `tools/promise-check/crash.c`, and `OLD_SHEETS` is that commit's `crates/cli/tests/releases` |
| Four cases of the group `staff` | They try roles, the access log and paired browsers against marks, imports, kills, repairs, drives and an upgrade |
| `checks/mixed` | It stands in for the program, and runs about half of the devices on `FLOODLINE_NEXT` and the rest on `FLOODLINE_BASE`. Any case can thus run in a mixed fleet |

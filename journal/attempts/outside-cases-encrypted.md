# Outside cases that read a store in clear

[The patch](outside-cases-encrypted.patch) mends the outside cases for [encrypted stores](../encryption-at-rest.md). Apply it with `patch -p1` in the folder that has `checks/`. Nobody but its author has reviewed it.

- Five helpers found a row by its text in `store.db`. They now find it in the output of `floodline verify --in-clear`, which keeps each byte in its place, and damage the same bytes of the real file. No limit or verdict changes.
- In `ops-repair-forgets-revocation`, the stolen handheld wrote after it had been turned away. It is now locked by then. So it starts from a copy of its folder from before that, writes out of range, and then comes back. The verdict is the same.

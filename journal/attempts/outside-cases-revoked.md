# Outside cases that write on a revoked device

In `ops-repair-forgets-revocation`, the stolen handheld writes after it has been turned away. It is now [locked](../encryption-at-rest.md#revocation) by then, so the case ends in an error.

With [the patch](outside-cases-revoked.patch), the handheld starts from a copy of its folder from before it was told, writes out of range, and then comes back. The limit and the verdict are the same.
`security-revoked-stay-shut-out` races with the lock in the same way, so its stolen shelter now writes just before it comes in range.
Apply it with `patch -p1` in the folder that has `checks/`. Nobody but its author has reviewed it.

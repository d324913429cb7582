# Outside cases that look inside an encrypted store

Some outside cases find a row in `store.db` in order to damage it, or read the store with SQLite. Since the store is encrypted, most of them end in an error.
Four cases of the group `store` use `lose_block_with`, which falls back to the last block, so they hold without their trigger.

[The patch](outside-cases-encrypted.patch) has them look in the output of `floodline verify --in-clear`, and spoil the file at the same place. It changes no trigger, limit or verdict, and still works with a program that does not encrypt.
Apply it with `patch -p1` in the folder that has `checks/`. The checker of [the twenty-third review](../checker-reviews.md) wrote it, and nobody else has reviewed it.

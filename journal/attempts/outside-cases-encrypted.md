# Outside cases that look inside an encrypted store

Some outside cases find a row in `store.db` in order to damage it, or read the store with SQLite. Since the store is encrypted, most of them end in an error.
Four cases of the group `store` use `lose_block_with`, which falls back to the last block, so they hold without their trigger.

[The patch](outside-cases-encrypted.patch) has them look in the output of `floodline verify --in-clear`, and spoil the file at the same place. That changes no trigger, limit or verdict, and still works with a program that does not encrypt.

It also follows three intended changes of the desk. The cases concerned fail with `818a355c` too, or use its rule for unread text.

| case | what the desk now does | what the patch does |
| --- | --- | --- |
| Those of `family` that start two rosters of one name | It asks first | `check_in` answers yes |
| `claims-verdicts-cross-and-ticks-match` | A card stays, with its ending, when another shelter marks a reunion | It waits for that ending, and no longer for the card to go. This changes a verdict |
| `desk-pfif-update-makes-the-found-missing` | A new description waits until it is cleared | The trigger's import has `--clear` |

Apply it with `patch -p1` in the folder that has `checks/`, after [the patch for controls](outside-cases-clear.md). The checker of [the twenty-third review](../checker-reviews.md) wrote it, and nobody else has reviewed it.

# Repairing in little room

A repair copies a damaged store's intact rows into a fresh one. The two must fit inside one capacity, and on one drive, and a kill may come at any moment.

| option | why not |
| --- | --- |
| Keep what does not fit in memory | It was so. A kill lost those rows, and so did a store that was too large for memory |
| Refuse, and ask for more capacity | A handheld in the field has nobody to ask, and is often over half full |
| Remove the damaged rows in place | Writing to a damaged tree can spread the damage |
| **Shorten the damaged file as its rows are copied** | Chosen |

## How it works

1. `repair/rescue.rs` lists the pages that have rows to rescue. It follows the trees from their roots, and where one is broken it adds the pages of that kind that are not free. It also lists the log's frames that follow damage, and the long values whose keys are lost.
2. It copies their rows in steps. Each commit of the fresh store includes the position in that list.
3. When a commit fails for lack of room, it rehearses the remaining steps, and so learns which pages are still needed.
4. `repair/shorten.rs` copies those from the end of the file over pages that are not needed, syncs, saves the list of moves in `store-repaired.moves`, and only then cuts the file short.
5. At the end it verifies the fresh store, removes the damaged one, lets the replica rebuild its state in one commit, and renames the fresh store.

Until step 4 first runs, the damaged store is whole, and an interrupted repair starts again. After that it goes on from the position in the fresh store.

The store counts the bytes of each table in every commit. Comparing those counts afterwards tells the replica which tables lost nothing.

## How it is tested

`crates/store/src/sweep` fails each file operation of a start, a commit, a folding, a mending, a repair and `verify`: once, for good, and for lack of room.
Its model of the drive then gives what a power cut could leave, including writes that a failed sync dropped. Every intact row that was acknowledged must be there.

## What it does not survive

A second damage, to the fresh store or to the list of moves while a shortened repair is unfinished, stops the repair with an error if it is more than can be mended.

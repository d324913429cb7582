# Ending an operation

## The problem

The exports leave out cases, marks, photos, messages and departed guests, so an agency could neither keep its records nor safely hand back its devices. [docs/archive.md](../docs/archive.md) describes the result.

## The archive

| option | outcome |
| --- | --- |
| A filled drive | Rejected. Only Floodline can read it, and only with the fleet's key, which should be destroyed in the end |
| An encrypted zip of sheets | Rejected. Sheets cannot hold disputes or who wrote what |
| **The API's records as JSON lines, in age** | Chosen. Both are documented, stream, and have independent readers |

The `age` crate adds about 70 crates to the build, and calls its versions before 1.0 beta. So an archive was also decrypted with the reference `age` program.

## When a key may go

Eviction never lets a shelter count on another, so that no two devices count on each other. Leaving must allow that. A new notice that withdraws a device's receipts would have been a second way to say "lost", so the device must simply have been declared lost first.
Two devices that different shelters declare lost at the same time may still each count the other, which leaves two copies and not three.

The command works on a stopped device, so no write can arrive between the check and the destruction. A stopped device has only the receipts of shelters and vehicles, so phones do not count as holders.

Giving each phone the archive and its passphrase was rejected. The ruling instead lists the last update of each writer, and the texts that the archive lacks, under the fleet's signature.

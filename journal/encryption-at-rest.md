# Encryption at rest

## The problem

`strings` on a data folder gave names, illnesses and places, a copy of the folder started with no password, and a revoked phone went on showing people. [docs/encryption.md](../docs/encryption.md) describes the result.

## Where to encrypt

| option | outcome |
| --- | --- |
| Values, in a wrapper around `Disk` | Rejected. The name index is scanned by ordered keys that hold names, so its keys can be neither hashed nor left. Each small row would also grow by a nonce and a tag |
| SQLCipher, or an AEAD on each page | Rejected. Pages lose room for a nonce and a tag, so old stores must be copied. One bad byte costs the whole page, where a repair now keeps its intact rows |
| The file's bytes, below the checksums | Rejected. One flipped bit becomes 16 wrong bytes, which a page's CRC cannot put back |
| **Each page, between SQLite and the checksums, with XTS** | Chosen. Keys and values are both covered. CRCs, stripes and the log's parity work on ciphertext, unchanged. A page keeps its length, so a store is converted in place |

XTS does not authenticate, and two images of one disk show which blocks changed. Damage that parity cannot undo now spoils whole 16-byte blocks.
SQLite's checksum of a log frame is linear in the page, so it is masked too. The rollback journal's checksum, a sum of every 200th byte, is not.

The time for one 4 KB page, with `aes` 0.9 on a busy AMD EPYC with VAES:

| mode | µs |
| --- | --- |
| `xts-mode` 0.6 | 33 |
| The same, inside one call of the `aes` backend | 11 |
| `xts-mode` 0.5 with `aes` 0.8 | 14 |
| CBC with ciphertext stealing (`cts`), encrypting | 9 |
| `aes` alone, given the whole page | 1 |

The crate calls AES one block at a time. So `store/src/xts.rs` applies the masks itself, around whole-page calls of `aes`, and a test holds it against `xts-mode` at every length. It is the only cipher mode in the project that no library supplies.

## Cost

`tools/write-cost.py` saves 4,000 sightings through the API, one commit each, and counts the `perf` samples that fall in the cipher. On a busy AMD EPYC with VAES, with the dev profile:
1.6% of a write's CPU on a handheld, and 1.2% on a shelter. A processor with no AES instructions has not been measured.

## Migration

A repair already copies rows to a fresh store inside the cap, and could have done the migration. It would have left the old file in the drive's free space, and an interrupted one would have been finished as a repair, without the derived tables.
Pages are instead written over in place, with a redo file of the log's size. The store's fault sweep fails each call of that in turn, with kills and power cuts.
The first page says which key a store has. If it is lost, other pages vote, so a store with another key is refused and not "repaired" to nothing.

## The key

The folder's key is the Diffie-Hellman secret of the device's key and the root key. So no slot for the coordinator can be missing or damaged, and an old backup of the store always opens. The price is that the key never changes:
an unprotected copy of `device.key` opens that device's store for good. Key files are written over in place for that reason.

A first version sealed `fleet` under the fleet's password alone. A review found that a key file of an earlier release, which lacks that password, could then not open a copy from an upgraded device. The password is now also wrapped for each member, at about 35 bytes each.

Linux's Secret Service was left out. The packaged service has no session bus, and a keyring with automatic login has no password, so `status` would have claimed a protection that was not there.

## Revocation

The old `TurnedAway` message was any peer's bare word. Locking on it would have let one stolen phone lock every device that it met, so the message now carries the shelter's signed ruling.
The device keeps that apart from its notices, so the replica behaves as before. Its slots are sealed under the key that they hold, and not deleted, so a reinstatement restores every password.

The lab's driven devices do not lock, since their thieves stand for modified programs. The scenes of `tools/audit` and `tools/promise-check` that go on using a revoked device have not been adapted, and will meet `locked`.

# Imports that do not guess

## The problem

A sheet does not say which record a row means, or which version of it the author saw. The first importer inferred both, from
file times, column sets, earlier rows and likeness of names. Two histories can give the same bytes, so each guess was wrong for
one of them, and 61 entries in `bugs/` came from moving the error around. It also guessed what a column meant: an age tagged in
months, or M for *mujer*, put a child or a protected woman on the kiosk without a word.

## The rule

A row replaces a value only if its export showed that value, or it is provably later, or a person says so. Otherwise both stand.
Whatever has two readings is asked about. [docs/sheets.md](../docs/sheets.md) has the details.

`--replace` is off by default because an old file would then undo later work. It gains a daily undated stocktake with no disputes,
so use it when the file is known to be the latest.

## Options that were weighed

Only the chosen design was built. The others were rejected by working through the recorded bugs.

| option | outcome |
| --- | --- |
| Only exports may replace, and dates count for nothing | Every dated stocktake would be a dispute, even one from weeks before an imported count |
| Remember nothing, and name a record by a hash of its row | A list with one changed bed would dispute the desk's correction of a name too, and an old file would reopen every settled dispute |
| Remember a hash of each whole row | The same, whenever any one cell of a row changes |
| **Remember a digest of each cell** | Chosen. "A cell counts once" is the whole use of it, with no order among files. The first importer's marks and the `version` of its exports are lists of the same digests, so one short parser reads them, and nothing is migrated |
| Treat an ambiguous date as the span of both readings | It needs no question, but it turns a one-word answer into a dispute on every row |
| Add a doubtful namesake, or merge them | Adding doubles a guest whose age was corrected, and merging can replace a child with a parent. The row is left out and asked about |
| Keep notes in one text, merged part by part | This was the note-splitting. A field for each column needs no merging |
| Delete the second copy when two shelters have imported one file while apart | Each side could delete the other's. The untouched copy is hidden when it is read instead, which writes nothing |

## Wrong guesses on the way

- A date with no time was first taken to last until midnight. A sheet dated today then made every later stocktake of that day a dispute.
  A row's date now ends no later than its import.
- Blank notes had one digest, so a sheet with a blank "zone" stopped another from clearing "risk". The digest now covers the headings.
- An undated count was passed over if it had ever been imported, or was the one from which the hand-outs started. A shelf that had been
  refilled to that number was then missed. Now only a repeat of the same file is passed over.
- Copies of one file's row were first taken for twins in any camp. Two camps that each loaded one allocation for their own "Gym" then had
  one stock between them. Twins must now be in one camp. A regional list with no `camp` can therefore show twice, which staff can see.
- V was first read as *varón*. In a Dutch sheet it is *vrouw*, and M would then have been read as a woman. V now leaves M in doubt.

## Batches

Each row used to be a commit, and each new guest rewrote the whole roster. New guests now share writes of 16 KB, and 64 writes
are handed to the device together. Packing applies only to rosters, so the supplies show what the shared commit gains by itself.

Each figure is one run, on a lone shelter on a busy 32-core AMD EPYC machine. "Before" is a release build of `d0c3401`, and "after"
is a development build, so the gains in CPU are understated. CPU time and bytes written are the device's, from `/proc`.

| import into an empty shelter | CPU before | after | written before | after |
| --- | --- | --- | --- | --- |
| One hall of 1,000 guests | 12.1 s | 0.1 s | 47 MB | 0.4 MB |
| One hall of 4,000 guests | 214 s | 0.5 s | 210 MB | 1.7 MB |
| 10,000 guests in 100 halls | 22.8 s | 1.5 s | 575 MB | 8.8 MB |
| 10,000 supplies | 8.6 s | 2.7 s | 572 MB | 50 MB |
| 100,000 guests in 1,000 halls | not run | 28 s | not run | 146 MB |
| 100,000 supplies | not run | 25 s | not run | 512 MB |

The cost is memory, because a sheet is now read whole. Importing 10,000 supplies peaked at 50 MB, against 37 MB. Importing 100,000
rows a second time peaked at 755 MB while all their records were held at once. Planning 5,000 rows at a time brought that to 244 MB.

### The cost of a row

Two later changes, for 1,000 rows in development builds on a busy machine:

| change | before | after |
| --- | --- | --- |
| Every row is tried as a row of headings, and now only by first words. ASCII text skips Unicode normalisation | 161 to 264 µs a guest | 81 to 104 |
| PFIF ids are looked up, and written, 128 at a time | 267 to 412 µs and 3.8 to 4.2 KB a person | 211 to 226 µs and 2.8 KB |

In release builds, against SQLite with 128 rows to a commit, guests take 15 to 24 times the CPU, and people 36 to 58 times.
Each person is a write of its own, with two signatures, and starts a standing search.
A profile of 1,000 people showed no large part left to cut: 17% was signing, 12% committing, 10% standing searches and 8% matching for pushes.

An export of people with long text decompressed a whole bundle for each of them. Keeping the last bundle took 3,000 people from 321 µs
each to 223, and 30,000 from 476 to 364 and 398, in development builds on a busy machine. People with no long text cost 66 µs each at 5,000,
and 76 at 50,000, in a release build. An earlier trial had given 68 and 151, which we could not reproduce.

## Size

Lines without tests, when this was written:

| part | before | after |
| --- | --- | --- |
| Deciding and writing | 1,681 | about 1,280 |
| The desk's columns and cells | 507 | about 580 |
| Uploads, reports and exports | 449 | about 650 |
| People from a sheet | none | about 170 |
| The reader, which enrolment shares | none | about 1,420 |

The code that decides is a quarter smaller, but the desk's whole share is about the same size. With the reader, which adds workbooks, questions and the many ways of writing
dates and numbers, the whole is half as large again.

# Screening every string that leaves the staff's hands

## The problem

The desk had three screens: one for the kiosk, one for paper and files, and one for volunteers. Each checked the fields that somebody had thought of. Independent testers, which were models, [got a marked name out](bugs/a-marked-name-leaves-in-another-field.md) through a note's place, a roster's place and a supply's item, and by joining a colon to it. Logging had the same shape: [a page was logged if its address looked right](bugs/some-pages-show-a-protected-person-unlogged.md).

## What was chosen

- `Screened<T>` has a private field, and only `screened.rs` makes one. A download, the kiosk's cards, the web's answer, the tables for paper, and a volunteer's people, rosters and supplies take nothing else.
- A type lists its strings by `Texts` if it is shown whole or not at all, and by `Prose` if lines can be left out. A PFIF element and a sheet's row give every field but their ids and dates, so a new field is screened unless somebody exempts it.
- `Entry::title` and `Entry::open` tell the access log, which checks and logs whatever was noted before the answer leaves.

The type does not stop a new page from rendering a raw record, since staff's pages and volunteers' share their parts and their `Device`. `crates/cli/tests/cli/outlets.rs` covers that: it takes its routes from the routers' sources, so it walks a new route without being told.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| question | rejected | why |
| --- | --- | --- |
| Where to screen | The rendered page | It cannot tell a marked name from a freed namesake's, from what the volunteer typed, or from the desk's own words |
| | The reads of a volunteer's `Device` | The screen itself needs the same reads whole |
| What to leave out | Only the name | "Tent 12, with …" still tells a searcher who knows her companion |
| | One cell of a sheet | Importing the file again would clear that cell, and the row's digests are made from it |
| | The whole person, for free text in PFIF | A child whose note names a protected mother would vanish from a partner's list |
| Supplies on a device that may lack a mark | Refusing, as for people | A phone with no hub could hand out no stock. It goes by the marks that it last had |
| A discarded card | Marking every entry that it covers | A card with one word would mark every bearer for good, and would miss whoever is entered later |
| The log on a full drive | Refusing every page with a protected person | One such match would shut the list of all waiting families. That is now only the fallback, if a reserve that was written beforehand cannot take the event |

## Cost

Comparing each run of three words with every mark would take each joined word through the whole list of marked words. So a run is compared only with the names that share a word with it, and each word's names are remembered.

A shelter had 5,000 sightings with 25-word notes, 250 of them marked, and 5,000 guests. All were generated. The figures are the shelter's CPU seconds for one export, from dev builds, alternately, on a computer whose load was five times its cores.

| export | before | after |
| --- | --- | --- |
| People | 2.54, 2.26, 2.46 | 3.08, 3.10, 5.31 |
| Rosters | 0.74, 0.53, 0.64 | 0.60, 0.66, 0.93 |

Both gave the same 4,727 people and 4,982 lines, and no line of those notes was wrongly left out. A PFIF text is looked through twice: once for the marks that date its person's version, and once as it is written. A device with no marks skips the work.

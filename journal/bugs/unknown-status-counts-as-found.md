# A sighting with the status "still missing" counts its person as found

Status: fixed

**How it showed.** An independent test of the desk and its imports gave `floodline sighting` the statuses "deceased", "still missing" and "not found".

**Cause.** Any status but a few known ones was taken for good news.

**Fix.** The desk reads plain synonyms as a sheet's importer does, and any other word is no news. A program that wrote its own word for "found" must now write one of the desk's.

**Test.** `a_status_that_the_desk_does_not_know_finds_nobody` in `crates/lab/tests/desk/answers.rs`.

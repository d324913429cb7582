# The desk

## Pages are written on the server

The kiosk must not be able to learn what it may not show, and a cheap phone must not wait for a framework.

| option | why not, or why |
| --- | --- |
| A script that calls the JSON API | Not built. The API returns whole records, so the kiosk would need a second, censored API, and the rules would live in two places. |
| **HTML from the server, with a small script** | Chosen. The kiosk's page is given a type that has no room for a secret. Escaping is the template's default. A search is a page of about 12 KB, and all but importing works with scripts off. |

Open pages ask again every 2 seconds and swap the parts that changed. Server-sent events would be a little sooner, but a
browser allows six connections to one host, and asking also tells the page when the device has gone.

## "Do not disclose" needed no new kind of field

Concurrent values are all kept, so "any value is true" makes the mark win, and lifting it replaces only the marks that
were on the screen. The hard part was that the mark is on a record, while the danger is to a person:

- The next responder logs a new sighting, unmarked. So entries with a like name and age are covered too. That hides some
  namesakes from the kiosk, who can still be asked for at the desk. The other mistake cannot be undone.
- A guest checks out, and their name leaves the roster with nothing for the mark to cover. So marking a guest also
  writes a sighting, which stays.
- "Ask at the desk" for the dead alone would announce each death. It is the answer for children, the injured and
  anyone of unknown age as well.

## Measured

One shelter on its own, a development build, on a machine with more work than cores. The file was 20,000 people with
the benchmark's names; 3,000 guests were added after it.

| what | time |
| --- | --- |
| `floodline import people`, dry run | 2.4 s |
| the import itself, one synced write after another | 71 s |
| the same file again | 14 s |
| `floodline export people` | 7.8 s |
| a page of results for a common name; with a filter; on the kiosk | 12 ms; 115 ms; 54 ms |
| the missing list; its print page, which checks each of 200 names for a mark | 8 ms; 0.9 s |
| the print page of a roster of 1,000 | 5.7 s |

The pages have not been timed at 2 million records. Lists there are in the order of ids, and their filter looks through
20,000 records a page, because nothing indexes places. axe-core 4.14 found no violation on any page at 390 or 1,280
pixels; nobody has tried a real screen reader.

## What looking and testing found

- The kiosk showed a stranger's "Alive" under the family's spelling, because the two had been grouped by likeness.
  Until a volunteer confirms it, the kiosk now shows the sighting's own name and age.
- The first logo, a dot above waves, looked like somebody drowning.
- A PFIF note that came before its person in the file kept the old expiry date, and so outlived them. A person's
  update now passes the date to all of their notes.
- An item's name of over 40 characters travels as a body, and was blank in lists. A guest with long notes was missing
  from search results for the same reason.
- The test of the main story could not show that a match is sent for, because three shelters in four get every
  body anyway. Another test now picks the fourth.
- An export starts from the marks, which it found in a list. A list leaves out a guest with long notes, and the export skipped
  an entry with no name, so a mark on either did not cover that person's other entries.
- The command line could give up its session, and a browser could not. After a loss that nothing could make good, the desk
  said "catching up" until the browser was closed, and the standing searches, which had a session too, stopped without a word.
- The edit form named the updates behind its values, and one of those could also have set a value that the form did not
  show. It now shows every value that it may replace.
- A mistaken *Not them* could not be taken back, because the record's page no longer offered that match.

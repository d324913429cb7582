# A small truck's fetch of a sighting about a large roster never ends

Status: open

**How it showed.** In an independent test of fetching, a truck of 1 MB answered "unavailable here" after every call at the shelter, and never refused.

**Cause.** From reading the code: the report brings the sighting and its roster. The roster is too large to stay in the truck's index, and the sighting cannot be shown without it. [The refusal](large-roster-is-never-fetched.md) goes by each record's own size.

**Fix.** None has been tested. `Report::oversized_for` could count what a record is about.

**Test.** `crates/lab/tests/stories/open/sighting-with-a-large-subject-is-never-fetched.story` is expected to fail. It passes with 25 edits in place of 35. A refusal would also be right, but a story cannot expect one.

# A small truck's fetch of a sighting about a large roster never ends

Status: fixed

**How it showed.** In an independent test of fetching, a truck of 1 MB answered "unavailable here" after every call at the shelter, and never refused.

**Cause.** The report brings the sighting and its roster. The roster is too large to stay in the truck's index, and the sighting cannot be shown without it. [The refusal](large-roster-is-never-fetched.md) went by each record's own size.

**Fix.** `Report::oversized_for` counts what a record is about, so the fetch is refused as `too_large`. The sighting can be read at a shelter.

**Test.** `a_sighting_is_shown_or_refused_whatever_the_size_of_its_subject`. It replaces a story that expected the sighting itself, since a story cannot expect a refusal.

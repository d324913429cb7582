# A district that a map leaves with two camps keeps its texts at two shelters

Status: fixed

**How it showed.** In an independent test of maps, one of a district's three camps was moved out. A later sighting's text was still at only two shelters after
six days.

**Cause.** `is_short` placed a shelter by its last receipt. The moved shelter's new receipts stay in its new district, so the old one went on counting it.

**Fix.** A shelter counts for a district only if neither the map nor its receipts put it elsewhere.

**Cost.** A district of two camps that also serves another district's camp now exports its texts, though it could do without.

**Test.** `a_district_that_a_map_leaves_with_two_camps_exports_its_texts`.

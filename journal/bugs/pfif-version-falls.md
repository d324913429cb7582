# A partner's desk ignored a withdrawal, because the person's version had fallen

Status: fixed

**How it showed.** An independent tester, a model, erased Bo for good at one shelter, while another marked Ana, whom Bo's note named. A desk that followed the second shelter refused Bo's placeholder, and its kiosk went on showing him. In the same way it kept the placeholder of somebody whom a correction had freed.

**Cause.** A person's version includes the marks that their names and texts match now. The erasure or the correction ended the match, and was itself older than the mark. So the newer export had the earlier version.

**Fix.** A shelter [remembers each version that rests on a mark](../pfif-feed-follows-changes.md#versions-that-never-fall), and gives a later one whenever what it rests on has changed. Partners need no upgrade.

**Cost.** One of the desk's rows, of about 100 bytes, for each report or sighting that matches a marked name. A phone's exports have no edition, and it keeps no such rows.

**Test.** `a_partner_takes_a_change_from_afar_that_ends_a_match_with_a_later_mark` in `crates/lab/tests/desk/pfif_feed.rs`. The seeded histories there check that no version falls.

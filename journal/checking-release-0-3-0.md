# Checking release 0.3.0 from outside

A model that wrote none of the product ran these checks. Each is one run unless it says otherwise, on a 32-core machine whose load was 75 to 170.

## Open bugs with no expected failure

Every open bug is in [the known issues](../docs/known-issues.md). Three more now have an expected failure, and two open stories have a bug's file. These have none:

| bug | why not |
| --- | --- |
| [A camp of 200 loses its laptop under a backlog](bugs/crowd-loses-its-laptop-under-a-backlog.md) | It needs 200 real processes, and its verdict is a time |
| [A record that another district edited was never whole](bugs/foreign-edit-is-never-whole-in-a-tidy-run.md), [the same edits fill a hub](bugs/same-edits-fill-a-hub-at-every-pass.md), and [notes in an untidy province](bugs/texts-stay-put-in-an-untidy-province.md) | What is left of each shows only in a full-size run |
| [A forger delays a write](bugs/forger-delays-a-write.md), [phones stay with a hung hub](bugs/phones-stay-with-a-hung-hub.md), and [a record is days late](bugs/record-is-days-late-to-three-shelters.md) | Nobody can reproduce them |

The known issues also list what is left of five bugs that are marked as fixed, and no test shows those remainders: [a deleted folder](bugs/displaced-files-lose-answered-writes.md), [earlier imports](bugs/earlier-imports-are-not-screened.md), [a very long trail](bugs/end-of-a-long-trail-is-unreadable-alone.md), [renaming a twin roster](bugs/twin-rosters-are-two-lists.md) and [an edit with no `seen`](bugs/unseen-record-delays-a-sighting.md).

# Following a shelter: the feeds, and tokens with scopes

Another system could only take the whole export again, and the one token that opened `/metrics` could also write a death. None of the options below was measured against another: each was ruled out by a history in which it skips a change.

## The cursor

- **An offset in the log** is the obvious cursor, and is wrong here. Sealing gives a segment its first entry's offset, and a restored or rebuilt log gives old offsets to other updates. An epoch beside the offset would detect that only if the epoch were not restored too, and then could only start again from nothing.
- **A table of changes** has the same fault after a restore, and costs a row for each update on every shelter.
- **A version vector** was chosen. A position in a stream is the same update on every disk, so the shelter stores nothing, and a follower can move to a standby. It grows with the streams, so the route is a POST.

The first design kept the positions that a restored shelter lacks in the cursor. That skips: an edit to the same record meanwhile gives the follower a version without the lost update, and the update's return is then below the cursor. So the cursor is lowered to the log, and the reply says by how much.

## PFIF's `entry_date`

A person's export changes with no write to their records: by a namesake's mark, a card in the tray, an expiry, a ruling, or a text's arrival. A feed that is driven by the cursor would need a rule for each, and one forgotten rule leaves a marked person on a public site.
So each run makes the whole export, and dates whatever differs from the last run's hashes. It cannot skip, and it costs as much as an export. A cheaper feed needs the screen to say whom a change can affect, [as it now does](pfif-feed-follows-changes.md).

## Scopes

`AccessScope::allows` is the table of scopes, and is apart from HTTP so that staff roles can be further rows. The table of routes gives `Administer` to any that it does not list.
A token's file is read at each use. Keeping tokens in the store would put each request behind the replica's thread, and keeping them in memory would need routes to change them.

# A follower of the feed does not end with what its shelter shows

Status: fixed

**How it showed.** An independent tester, a model, found the first two on real processes. The others were documented.

- A laptop ordered an erasure, told its follower, and drowned. At another shelter the follower was never given the record again, and `rewound` was 0.
- A follower that began with `from_now` was given records whose erasure had been undone before it began.
- A revocation flagged records, and no follower was told.
- After a restore, a follower kept the edits that the shelter had lost, such as the lifting of a mark.

**Cause.** Rulings have no position in the log. The cursor had only one print of all the erasures, which could not say whether the shelter had more or fewer, and it had nothing of revocations.

**Fix.** The cursor names each erasure and each revoked device that its follower has been told of, and a new cursor begins with the present ones. An erasure that differs brings its own records, and so does a link or a straggler that is tied to it. A revocation starts a second pass over the log, in pages, for that device's records.
If the shelter lacks an erasure, or positions of its own or of a lost device, every record comes again. If it only lags behind another shelter, the marked records do.

**Options.** A cursor that named the erased records would avoid sending everything, but would be several times as long at every request. Starting again at every rewind would make each change of shelters a full copy.

**Cost.** A cursor grows by 8 characters for each erasure. A revocation has each follower's shelter decode its log once, 8,192 updates to a page. The feed cannot name a record that its shelter lacks altogether, so the follower keeps that one.

**Test.** `a_follower_is_given_only_the_erasures_and_undos_that_it_has_not_been_told_of` and the five tests after it in `crates/replica/src/client/feed.rs`.

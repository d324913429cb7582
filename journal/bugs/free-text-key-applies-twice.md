# A late retry with a key of free text applies twice

Status: fixed

**How it showed.** An independent listing of the promises found it. It took about 130,000 later keys on a 64 MB phone.

**Cause.** Such a key has no order, so forgetting it raised no floor.

**Fix.** A forgotten key goes into a Bloom filter, which never misses one. A key that the filter claims is refused with `key_expired`.

**Cost.** A sixty-fourth of the disk, from 16 KB to 64 MB, once keys are being forgotten. A finite disk must either forget keys or refuse new ones, so as the filter fills, more new keys of free text are refused. Keys with a prefix are unaffected. Keys that an earlier release had forgotten stay so.

**Test.** `a_key_of_free_text_never_passes_for_a_new_one` in `crates/replica/src/client/retries.rs`.

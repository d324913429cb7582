# One deeply nested value stopped a shelter's searches and lists

Status: fixed

**How it showed.** After one sighting with a status of 124 nested lists, the command line could decode no reply that included it.
It was found by an independent test of the API and the command line.

**Cause.** Depth was not bounded, and a reply adds levels of its own.

**Fix.** A write is refused beyond a depth of 32. Every device reads a deeper value from another as a string of its JSON text.
Refusing it on arrival would have stopped the batch that it came in.

**Test.** `a_value_that_is_too_deep_is_refused_and_one_from_another_device_reads_as_text` in `crates/record/tests/records.rs`.

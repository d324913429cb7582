# Long numbers and one odd key came back changed

Status: fixed

**How it showed.** A 20-digit number came back as a float, a large amount made a count negative, and an object with the key
`$serde_json::private::RawValue` read as null. It was found by an independent test of the API and the command line.

**Cause.** The JSON parser rounds long integers and gives that key a meaning, and counts wrapped.

**Fix.** `check_exact` refuses such text before it is parsed. An amount is bounded, and a sum that would overflow is shown beside
the count.

**Test.** `json_that_a_parser_would_change_is_refused` and `an_amount_that_would_wrap_a_count_is_refused` in
`crates/record/tests/records.rs`. `the_api_refuses_json_that_it_could_not_store_exactly` in `crates/cli/tests/cli/edits.rs`.

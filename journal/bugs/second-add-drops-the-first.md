# A field given twice lost one of its values

Status: fixed

**How it showed.** `--add q=-5 --add q=-3` took 3. It was found by an independent test of the API and the command line.

**Cause.** The options were collected into a map. The API did the same with a key that came twice in one JSON object.

**Fix.** Both refuse a field that is given twice.

**Test.** `a_field_that_is_given_twice_is_refused` and `the_api_refuses_json_that_it_could_not_store_exactly` in
`crates/cli/tests/cli/edits.rs`.

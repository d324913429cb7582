# A hand-out was shown nowhere once its count had become text

Status: fixed

**How it showed.** A phone handed out 37 while the laptop set the quantity to the text "150". The record read as whole, with no
trace of the 37. It was found by an independent test of the API and the command line.

**Cause.** Amounts were shown only by adding them to a whole number.

**Fix.** `Field::uncounted` gives the sums that no value can show, and a read lists each as a further value of the field, until an
edit settles it.

**Test.** `amounts_show_even_where_the_field_is_no_longer_a_count` in `crates/record/tests/records.rs`.
`a_hand_out_shows_beside_a_count_that_has_become_text` in `crates/lab/tests/lab/requests.rs`.

# After a ruling, a phone and the shelters put different values first

Status: fixed

**How it showed.** In an independent test of recent fixes, a shelter wrote a phone's long text again while another shelter set the same field. The phone and the shelters then listed the two values of one version in different orders.

**Cause.** [An earlier fix](ruling-makes-own-text-pending.md) left out a twin whose body was missing, so the text's position depended on which bodies a device had.

**Fix.** The twin that has a body is shown in the position of the one that lacks it.

**Test.** `the_order_of_values_does_not_depend_on_which_twins_body_is_here` in `crates/replica/src/client/pending.rs`.

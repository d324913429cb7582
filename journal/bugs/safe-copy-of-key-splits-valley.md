# An old copy of the fleet's key gave two phones one number

Status: fixed

**How it showed.** After the coordinator fell back on the safe copy of `fleet.key`, trucks dropped a whole camp, and its custodied reports never arrived. An independent test of the operator's commands found it.

**Cause.** Numbers were counted up from what the key knew of. Each device kept the first certificate that it met for a number, and took the other's signatures for forgeries.

**Fix.** Devices after the first list get random numbers. A copy that was made before the first list is refused until `fleet catch-up` has shown it a device's `fleet` file. If two devices already have one number, both certificates are kept and passed on, the signatures of either are good, and `status` reports it. Such a number gives no receipts, unless both devices are handhelds.

**Cost.** Later devices have numbers of up to ten digits, which take up to four more bytes wherever they are sent.

**Test.** `an_old_copy_of_the_key_gives_no_number_twice` and `a_copy_from_before_the_first_enrolment_must_catch_up` and `two_devices_that_already_have_one_number_are_reported_and_cost_no_data` in `crates/cli/tests/cli/keys.rs`.

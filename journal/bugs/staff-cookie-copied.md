# A cookie copied from the camp's Wi-Fi gave staff rights

Status: fixed

**How it showed.** An eavesdropper opened a withheld record with it. It was found by an independent test of security.

**Cause.** Staff could sign in over plain HTTP from any address.

**Fix.** Sign-ins and staff cookies count only from the device itself. Tying a cookie to an address would have left the password
in the clear.

**Cost.** Staff can no longer use another device's desk from their own browser. Each handheld serves its own.

**Test.** `staff_rights_do_not_cross_the_network` in `crates/cli/tests/cli/strangers.rs`.

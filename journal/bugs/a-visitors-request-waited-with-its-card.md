# A visitor's "do not disclose" had no effect until its card was accepted

Status: fixed

**How it showed.** A guest asked to be kept off public screens. She stayed on the kiosk while the card waited, and for good when staff discarded it as a double.

**Cause.** The request was only a field of a record that did not exist yet.

**Fix.** `Screen`, the one rule for what the public may see, reads the names on the tray's marked cards too. Discarding such a card marks the records and cards that it doubles.
A stranger can therefore hide a name from one shelter's kiosk until staff read the tray. We chose that over a leak, and staff have a button that drops a false request.

**Test.** `a_request_not_to_disclose_counts_while_it_waits_and_outlasts_its_card`. An older test asserted that she was shown while her marked correction waited. It now asserts the opposite.

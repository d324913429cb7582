# A device that joins at one camp and is set up at another labels its places with the first

Status: open, partly fixed

**How it showed.** It was a documented limit.

**Cause.** A place with no camp is read as being in the camp of its writer's certificate.

**Options.** Adding the hub's camp to each write inside the device would cover the API too, but a retry under another hub would then differ from its first try, and a hub that is dialled from afar would label places wrongly and unseen. Changing the certificate's camp would relabel all of the device's earlier places. Neither was built.

**Fix.** On a handheld that is linked to another camp's shelter, the forms for new records have that camp filled in, where staff can see it. With no shelter in range, nothing tells a device where it is. Edits, imports, visitors' drafts and the API still need the camp to be given.

**Test.** `a_handheld_that_is_set_up_in_another_camp_gives_that_camp_for_its_places` in `crates/lab/tests/desk/places.rs`. `known_bug_a_place_from_the_api_of_a_handheld_in_another_camp_is_in_that_camp`, beside it, is expected to fail.

# A visiting laptop kept trucks from being given a camp's writes

Status: fixed

**How it showed.** In an independent test under load, 96 writes stayed at two camps through several tours of a truck.

**Cause.** The laptop was recorded as the parcel's first and best carrier. A truck with a lower score was then offered nothing for 8 hours, and a shelter passes on others' parcels only after as long.

**Fix.** A shelter that takes a copy counts as a site, and never as a carrier.

**Test.** `visiting-laptop-is-no-carrier.story`.

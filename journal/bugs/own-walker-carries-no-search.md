# A search never left a camp whose only link was one of its own phones

Status: fixed

**How it showed.** In an independent test of the core, a phone walked between its camp, which had no laptop, and a shelter. After five round trips, a search that said `sent_out` had found nothing, and a fetched record was still unavailable.

**Cause.** A hub gathers names and records in a draft inquiry, which it published only when a contact with a vehicle or another camp's hub began. Its own phone comes back as a member.

**Fix.** A link to a member that walks also publishes the draft.

**Cost.** Such a camp can have more inquiries out at once. Bytes were not measured.

**Test.** The story `own-walker-carries-no-search`.

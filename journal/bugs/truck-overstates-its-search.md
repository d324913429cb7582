# A truck claimed to search the records that it carried

Status: fixed

**How it showed.** It found no match for a sighting that it had just delivered, with the scope `recent`. It was found by an
independent test of the API and the command line.

**Cause.** Every index but a shelter's was called recent, though a vehicle indexes only what its crew wrote.

**Fix.** The index states its own scope, and a vehicle's is `own_records`.

**Test.** `a_truck_does_not_claim_to_search_what_it_carries` in `crates/lab/tests/lab/requests.rs`.

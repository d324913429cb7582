# A hub that was declared lost, and turned up, never had its fetches answered

Status: fixed

**How it showed.** By reading, and then in a story: the camp's reads stayed partial however often a truck came.

**Cause.** Holders ignore a lost device's asks, because a destroyed device never takes them down.

**Fix.** A device that has asks, and knows that it has been declared lost, publishes an empty `Found` notice. Its asks are then answered, unless it has been revoked.

**Cost.** If it is destroyed after that, its last asks go on being answered, as those of any device that is not declared lost do.

**Test.** `found-hub-has-its-fetch-answered.story`.

# A death was hidden by news whose writer did not know of it

Status: fixed

**How it showed.** An independent tester, a model, found four ways to make a dead man alive with no "Accounts differ": an answer to an old slip, a device's clock against a Person Finder death, an undated roster that was imported at the desk which logged the death, and a list with a later date.

**Cause.** The protection of a death was one branch of the comparison of times, and three other branches returned before it. Knowledge of a death also passed along `follows` through a dated slip, which was not itself later than the death.

**Fix.** `Order::may_hide` now decides, after all comparisons, whether a later account may replace a death. See [the decision](../what-may-hide-a-death.md).

**Cost.** More people have "Accounts differ": anybody who is dead by one entry, and alive on a later list. One sighting from the person's page settles it.

**Test.** `crates/lab/tests/desk/deaths.rs`, from its first test to `a_listed_death_says_where_the_body_now_is`.

# In one valley with faults, some records never became whole at three shelters

Status: open, not tried

**How it showed.** `valley-100 --faults --seed 41` broke `WholeAtThree` at 0d8df1a, and 4 sightings were never opened. It has not been played to its end since.

**Cause.** Not traced. The lost truck does not split that valley: other vehicles' routes still join all its camps, so the check is right to expect whole records.

**Test.** None. Three small stories with that valley's routes and losses keep every promise.

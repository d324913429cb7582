# Addenda that gain rank with age

[The patch](addenda-age-in-rank.patch) lets an addendum's first copy overtake the second copies of bundles that are as old as it is. It still waits for every bundle's first copy and for pressing pushes.
It needs no new wire version, since it offers the addendum with an urgency that 0.3.0 already ages.

It was not taken. On `fork --untidy` it made 30 more records whole, of 994, but the p99 of the time until a write is lasting rose from 166 to 250 hours. [short-forms.md](../short-forms.md) has the figures.
That run did not have the patch's last rule, for an addendum that comes the other way, and the patch's test of that rule has not been run with it.

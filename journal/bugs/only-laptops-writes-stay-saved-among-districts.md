# The writes of a fleet's only laptop stayed saved though they were on three disks

Status: fixed

**How it showed.** Seed 14100 of `hostile --districts --large` has one laptop, two trucks and full phones. Seventeen of the laptop's writes were whole on three disks, and never marked.

**Cause.** A mark needs the write's past on three disks too. The third disk for that past was the other district's truck, which had it in editions. No receipt speaks of an edition, and only a device that was short of room said which summaries it had.

**Fix.** In a divided fleet with fewer than three sites, a truck publishes its anchor once any other device has. An earlier attempt, in which phones kept bundles in memory until custody, had changed nothing.

**Cost.** Each truck in such a fleet has one more notice.

**Test.** `the_writes_of_a_fleets_only_laptop_gain_custody_among_small_phones`.

# A hub's health

A shelter that had refused 532 writes looked healthy from every other camp, since its report had only its passes and its silent devices.

The report now has the hub's disk, refusals, unsafe writes, clock and release. That adds 5 bytes to a healthy hub's report, and at least 3 more in trouble. A test holds the first figure.

- **Sending health only when it changes** was not built. A report replaces the one before, and most devices hear only some of a hub's reports, so the one with the change would often be missed, and the release might never be known. Instead every report has it, and only a change of the alarms makes a report early. A figure that only drifts makes none.
- **A notice** would flood the whole fleet, and be stored on every phone.
- **Stored reports are signed**, so their bytes cannot be migrated. The last field was an `Option`, and is now an enum whose first two variants have the same bytes.

Unsafe writes are the hub's own, and over a day old. A lone laptop has uncustodied writes at every pass, so a count of all of them would always be an alarm.

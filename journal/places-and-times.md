# A place's camp, and the time of a sighting

## The camp is worked out at a read

**Problem.** Three camps each had a "Clinic", and the kiosk sent a family to "Clinic".

Writing the camp into every record would have left out all existing records, and those of every other client. Using the camp of the record's creator is wrong for a report
that another camp has updated with a new place. So a read takes the camp of the device that first wrote the place, and a `camp` field overrides that. A roster or a
supply does not move, so it keeps its creator's camp. An imported person's place gets no camp unless the file gave one, since the importer's would be false.

**A wrong guess.** The forms were first going to show the camp already filled in. An edit at another camp would then have sent the old camp back with the new
place. The input is empty, and is typed only to override the rule.

## A stated time outranks the order of typing

**Problem.** A sighting was later than everything that its form had shown. So a four-day-old slip, typed in after a death, showed the dead man as alive.

`seen_at` is a span, because a slip often gives only the day. Where spans overlap, both entries are shown as the latest, and the kiosk says "Ask at the desk" if they differ in status.
A stated time is compared exactly with another stated time, or with the same device's clock. Against another device's clock it needs the usual 14 hours, unless its writer had been shown that entry.

A sighting from before a report was filed could be an answer, or could be from before the flood. Both stand, and the person stays on the missing list.
A death is the exception, since a family's lack of news cannot put it in doubt.

## When a form questions its subject

Asking whenever the name differs would question every married name and nickname. So a different name passes if the typed age fits. The form no longer copies
the person's age and sex into its inputs, or typing over the name alone would always have passed.

# The kiosk printed a marked name that was inside another person's name or place

Status: fixed

**How it showed.** A relative gave his place as "Tent 12, with Ana Ruiz", and the kiosk printed it, though she was marked.

**Cause.** Only an entry's whole name and its list of relatives were compared with the marks.

**Fix.** `Screen` compares each run of up to three words of a name or a place. A run must be likely to be the marked name, and not merely possible, or ordinary places would be hidden.
A run of a name counts only if two other words are left, so that a namesake with a second surname is still freed by her age.

**Limits.** A sighting at a school that is named after a marked person's namesake gives *Ask at the desk*. A roster's own place [has been screened since](a-marked-name-leaves-in-another-field.md).

**Test.** `a_marked_name_inside_another_persons_name_or_place_is_not_shown`.

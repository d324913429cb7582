# A form replaced a photo or a text that had not arrived

Status: fixed

**How it showed.** An independent tester, a model, filed a report with a photo at North, and added another photo at South, which had only the summary. The family's photo was gone at both shelters. The same happened to a long description.

**Cause.** A form's `seen` lists updates, and not fields. It named the create, because it showed the name, and the create had also written the photo. The device guarded against that only if the edit replaced a short value too, and only while it remembered that nobody had read the text.

**Fix.** A form now carries `OnScreen`: the updates that it showed, and for each pending field the updates whose values it did not show. The edit spares those, with the note that edits already had for this. The list is made when the form is opened, so it holds if the value arrives before the form is saved. The forms for correcting, recounting, reuniting and settling all use it. *Correct or update* also shows the photos that it would replace, says if one is awaited, and spares one that it cannot display.

**Cost.** One hidden input grows by a few bytes for each pending value. The API and the wire are unchanged.

**Test.** `a_new_photo_is_kept_beside_one_that_had_not_arrived_when_the_form_was_opened` and `a_form_replaces_the_photos_that_it_shows_and_no_other` in `crates/lab/tests/desk/unshown.rs`.

# A new map strands the texts of the camp that it moves

Status: fixed

**How it showed.** In an independent test of districts, a map moved a camp whose texts were not yet lasting. After five daily calls by both districts' trucks,
one laptop alone had them.

**Cause.** A device exports what it held before it changed district, going by `moved_at`. A new map cleared that time when it should have set it.

**Fix.** A map that changes a device's district counts as a move. Every device of a divided fleet saves its district, so that it also notices a map that comes as a file while it is off.

**Cost.** The moved camp's texts that are not lasting are offered in both districts.

**Test.** `a_camp_that_a_map_moves_exports_the_texts_that_it_had_published`. In it, the border truck takes the edition without the text.

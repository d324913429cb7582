# The third holder of a posted phone's text never asked for the rest of its record

Status: fixed

**How it showed.** District world 51 broke `WholeAtThree` once cores and addenda came together. A record was whole at only two shelters after 20 days.

**Cause.** A posted phone's edit reached a shelter of its old district as a core, so that shelter did not wait for the text. The text came there after all, and the shelter became its third holder. But a shelter looked at such a record again only if the text came in a bundle of a foreign stream. A text can also come in an entry, or from a carried write, or at a second position in a stream of the shelter's own district.

**Fix.** The store of bodies lists every body that it gains, and a shelter notes the record of each one whose origin is another district (`Scoping::note_gained`). That is the same test by which it had stopped waiting.

**A wrong guess.** We first applied that test only to bundles from peers, which did not mend the world.

**Test.** World 51, in `worlds_that_once_stranded_a_write_at_a_border_heal`.

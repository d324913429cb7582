# A shelter that changed district never asked for the rest of a record

Status: fixed

**How it showed.** District world 51 broke `WholeAtThree` once cores and addenda came together. A record was whole at only two shelters after 20 days.

**Cause.** A shelter does not wait for a record's first text if that text is from another district, and looks at the record again only if a foreign bundle brings it. This shelter passed the record over at hour 80. At hour 100 it joined the text's district, and became the text's third holder. The bundle was then one of its own district's, so it never looked again.

**Fix.** For three days after a move, a shelter notes the record of every text that it gains (`Scoping::note_gained`). A text that comes later than that is noted for its age.
The same function now decides which texts are foreign, by the same test as the review, and for every way in which a text can come. Before, only a bundle counted, and by its stream's district on the map. The two tests differed for a posted phone's edit at another shelter in that world, where it did no harm.

**Wrong guesses.** Our first trace left out the shelter's district, so we blamed that difference, and then the texts that come without a bundle. Neither change mended the world.

**Test.** World 51, in `worlds_that_once_stranded_a_write_at_a_border_heal`.

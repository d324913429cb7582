# The third holder of a posted phone's text never asked for the rest of its record

Status: fixed

**How it showed.** District world 51 broke `WholeAtThree` once cores and addenda came together. A record was whole at only two shelters after 20 days.

**Cause.** A phone that had been posted abroad placed an edit in its own stream there. A shelter in the phone's old district got the summary in a core, which named the new district, so the shelter did not wait for the text. When the bundle came after all, the shelter judged it by its stream's district on the map. It took the bundle for one that it had been waiting for, and never looked at the record again.

**Fix.** Both decisions now use the district in which the text was placed (`Scoping::origin_of`).

**Test.** World 51, in `worlds_that_once_stranded_a_write_at_a_border_heal`.

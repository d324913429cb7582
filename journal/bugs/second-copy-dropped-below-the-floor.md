# A passing drone makes a phone drop a second copy that is not custodied

Status: fixed

**How it showed.** In an independent test on real processes, a small drone passed while a sighting was only saved. Its writer and one truck were then lost, and so was its text.

**Cause.** The drone had let go of the summary, and the holder took that, with the writer being present, as leave to drop the text.

**Fix.** It proves only the summary safe. The holder now asks the writer, through their hub, and drops the text once the writer says that the write is custodied.

**Cost.** Four small messages.

**Test.** `text_stays_though_its_writer_is_present_and_a_carrier_has_let_go_of_its_summary` and `a_writer_releases_the_second_copies_of_only_its_custodied_writes`.

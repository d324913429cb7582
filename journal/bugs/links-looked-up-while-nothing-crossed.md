# A link looked up while nothing crossed it

Status: fixed

**How it showed.** A tunnel dropped packets of over 1,400 bytes, so links to a listed peer opened, stalled and opened again, and `status` listed nothing. A router forgot an idle thin link, and the next sighting waited with the link shown as up.
A sign-in page in a peer's place was reported as an older release. A client that closed its sending side got no answer to a write that was made.

**Cause.** Each layer trusted a default. A handshake counted as success. Keepalives are not sent while bytes are unacknowledged. Any first byte was a version. hyper drops a request when its client stops sending.

**Fix.** A dial to a listed peer sets a segment size of 1,200 bytes, which both ends then keep to, so the data crosses. A second stall within 90 seconds is listed. A thin link gives up unacknowledged bytes after 9 minutes, and a dial after 40 seconds.
A first byte that is text is named as another protocol. The HTTP server allows half-closed connections, so a handler with several writes also runs to its end.

**Limits.** Windows cannot set the segment size or the time limit. The serial port is still not locked, and the version byte and a thin link's greeting are still outside the Noise prologue.

**Tests.** `a_fixed_peer_is_reported_only_while_it_is_silent_or_cannot_be_asked`, `unacknowledged_bytes_end_a_link_within_ten_minutes`, `a_web_page_is_not_taken_for_another_release` and `a_client_that_closes_its_sending_side_gets_its_answer`. The segment size has no test in the suite.

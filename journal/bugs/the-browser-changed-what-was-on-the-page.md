# The browser replaced the offline page, moved a card, and cut a pasted text

Status: fixed

**How it showed.** A Wi-Fi login page or a 502 at the shelter's address took the place of the visitors' offline copy. A card that a colleague accepted moved the next one under the pointer. Pasted names were cut at 120 characters with no notice.

**Cause.** Each relied on a browser's default. A revalidation stores whatever answers, a live region was replaced whole, and `maxlength` truncates.

**Fix.** The page revalidates only after a shelter has given its name. The tray's cards keep their places. No form that writes has `maxlength`: the visitors' script and the desk refuse a long text, and keep it in its form.

**Tests.** `another_server_at_the_shelters_address_does_not_replace_the_offline_copy`, `a_card_that_a_colleague_accepts_leaves_the_next_one_where_it_was` and `an_answer_that_is_too_long_is_refused_and_not_cut`.

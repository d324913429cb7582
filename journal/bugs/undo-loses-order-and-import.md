# After an undo, a corrected death was among the latest news again

Status: fixed

**How it showed.** A thief overwrote a status that had corrected a death. After `revoke --undo-since`, the desk no longer knew which
came last. Likewise, an imported status that had been put back stayed beside the one in the source's next version. An independent
attempt to break the undoing found both.

**Cause.** Each field is put back by an update of its own. The desk did not see that `follows` had been written with the status, or that
an import had written the value.

**Fix.** Both questions are asked of the update that `restored/FIELD` names.

**Test.** `a_status_that_is_put_back_still_follows_the_news_that_it_corrected` in `crates/lab/tests/desk/telling.rs`, and
`a_later_version_replaces_an_imported_value_that_was_put_back_after_vandalism` in `crates/lab/tests/desk/pfif.rs`.

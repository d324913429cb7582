# Outside cases whose edits leave an unread text

`link-load-thin-links-and-failover` and `record-valley-divided-under-load` report P29 and P47 as broken. Their judge is out of date, and the answers are right.

A client reads a record whose text is still `pending`. It then sets the status and the text, and names the create in `seen`, for the status that it read.
As [the API's manual](../../docs/api.md) says, the edit replaces that status and leaves the unread text. The reply lists the create in `replaced`, and its text in `spared`.
The judge ignored `spared`. It took the old text for replaced (P47), and so took the field's awaited value for the editor's own (P29).

[The patch](outside-cases-unseen-text.patch) has the judge follow `spared`, and adds checks so that this is no excuse:

- A spared value must be a text of that record, which that disk neither wrote nor had shown in a read. The edit must not have named it for that field alone.
- A spared text must be shown, or be pending, until a later edit replaces it.
- A device's own text must not be awaited, even beside another's that is.
- The judge's self-test plants a spared value that had been read.

A kept history had 68 violations, and has none with the patch. Its edits spared 13 texts. Both cases then held in one new run each, with their seeds, limits and workloads unchanged.

Apply it with `patch -p1` in the folder that has `checks/`. The checker of the twenty-eighth review in [checker-reviews.md](../checker-reviews.md) wrote it, and nobody else has reviewed it.

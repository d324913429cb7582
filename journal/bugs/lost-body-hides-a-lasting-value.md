# One lost body hid every other value of its field

Status: fixed

**How it showed.** An independent test under load lost a phone after a short pass had taken the summary of its edit, and not the text. Every shelter then gave that field as pending for good.
A desk's concurrent, lasting text could not be read, and neither could a text that it typed again. If the lost edit had replaced a lasting text, nothing could show that one.

**Cause.** A read left out the whole field if any of its values lacked a body, and did not say which update that was, so no edit could name it in `seen`.

**Fix.** A read has `pending_values`: for such a field, the values that are here, and the update, device and time of each that is not. The field stays in `pending` and out of `fields`,
so no client takes a part for the whole. The command line and the record's page show both kinds. Once the writer is declared lost, the desk can edit the field and settle it.
`floodline lost DEVICE --restore` writes again what that device's unreadable values replaced.

**Test.** The tests in `crates/replica/src/client/pending.rs`.

# Outside cases whose controls import text that now waits

Four outside cases have a control that imports harmless text, and expects its person on the kiosk. Such text now waits until it is cleared.
[The patch](outside-cases-clear.patch) adds `--clear` to those controls, and changes no trigger, limit or verdict. Apply it with `patch -p1` in the folder that has `checks/`.

`open-death-in-other-words`, `open-death-typed-into-an-export` and `desk-csv-takes-the-wrong-column` then hold.
`desk-pfif-update-makes-the-found-missing` is still reported as broken. Its trigger imports a new description, and expects the kiosk to give her place without anybody clearing it.
That contradicts the rule for unread text, so the case needs another trigger, such as a corrected age. With that trigger it held in one run, which is not in the patch.

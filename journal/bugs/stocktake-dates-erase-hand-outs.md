# A stocktake with an ordinary date erased later hand-outs

Status: fixed

**How it showed.** A sheet that was dated today, and saved before a hand-out, erased it. So did an older one whose date was written `05 Jan 2027`, and an unchanged row whose date a spreadsheet had written back as `1/5/2027`. It was found by an independent test of the clients.

**Cause.** A file's time counted only for a row with no date. Only ISO 8601 was read, yet any other text made the row a new stocktake.

**Fix.** No count is taken to be later than its file. Dates are read in the usual forms, and compared by their value. If the day and the month could be either way round, the later date that is not in the future counts. A date that cannot be read gets a remark.

**Cost.** A time with no offset is taken as UTC in these forms too, so west of Greenwich it can make a needless dispute. A sheet that is a month or more old can have its day and month misread.

**Test.** `a_stocktake_from_before_a_hand_out_keeps_it_however_its_date_is_written` and `a_date_that_a_spreadsheet_has_written_back_in_another_form_is_no_new_stocktake` in `crates/lab/tests/desk/sheets.rs`, and the test in `crates/desk/src/exchange/dates.rs`.

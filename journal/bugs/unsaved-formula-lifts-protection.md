# A formula with no value lifted a protection

Status: fixed

**How it showed.** Under "do not disclose" it read as blank, and the kiosk gave the place. It was found by an independent test of
imported files.

**Cause.** A workbook was flattened to text, and then read by the rules for CSV.

**Fix.** Cells keep their kind: number, placeholder, error, uncalculated formula or struck text. A first pass over the XML finds
what calamine does not report. A format's zeros and words are applied, and serial numbers use the workbook's epoch.

**Cost.** A workbook's XML is parsed once more. The time was not measured. A true 0 from a formula is refused too, if the workbook
asks to be recalculated.

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.

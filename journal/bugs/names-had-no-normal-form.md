# Names had no normal form

Status: fixed

**How it showed.** A mark on มาลี ทองสุข did not cover นางสาวมาลี ทองสุข, which is the same name with "Miss" joined to it, and her family got no alert. The kiosk missed a Thai name whose vowel was typed as two code points.
An Arabic name with ي for its final ى was no match, and neither was one with its vowel marks. A Burmese name with other spaces was another name.

**Cause.** Each reader of names romanised the text letter by letter, as it was typed. Only the folding of lists dropped vowel marks, and titles were known only as whole words.

**Fix.** `normal_form` in the `names` crate is the only way in. It applies NFKC, drops what cannot be seen, unifies the letters that keyboards confuse, drops joined titles, and parts Burmese syllables.
A list of titles is never complete, so a word in an Indic script that ends with another is also a loose fit. That covers พันเอกสมชาย, whose rank is in no list. The index's sample of names has changed, so stored indexes are made again at the next start.

**What was tried and dropped.**

- Taking the spaces out of Han names made 田中 太郎 and 田中太郎 one, but would have parted 太郎 田中 from 田中 太郎, which an import of two columns produces. Comparing now accepts an equal run of letters, and a search tries each division.
- Making ى into ي turned Huda and Mona from likely into possible against their Latin spellings. A final y in Arabic may now be unheard, as an "a" may be.
- Parting Burmese syllables first made Khin Mya and Khin San agree: Mya is romanised as "mr", which was taken for a title. Syllables without vowels were also taken for initials.

**Limits.** The checks were about 60 model-made pairs. Burmese is still not found from Latin letters, and text in the Zawgyi encoding is not converted.

**Tests.** `every_way_of_writing_a_name_finds_every_other` in `crates/names/tests/finding.rs`, and the last four in `comparing.rs`.

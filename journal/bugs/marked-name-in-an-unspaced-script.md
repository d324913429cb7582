# A marked name such as 佐々木 花子, or one in two scripts, was not found in a text

Status: fixed

**How it showed.** An independent tester, a model, marked 佐々木 花子, 𠮷田 花 and "王建国 Wang Jianguo". The kiosk and the export gave places that named each of them.

**Cause.** The scripts without spaces were a list of four ranges, which lacked 々 and every letter above U+FFFF. A name was looked for by its letters only if all of them were in those ranges.

**Fix.** Unicode's script extensions say which script a letter is in. A name in several scripts is also looked for in each of them.
The first form of this fix split a name at every sign, and another tester found that a mark on ルーシー・スミス then withheld ジョン・スミス. Only a change of script or a bracket parts a name now.

**Test.** `a_name_is_found_in_any_unspaced_script_and_in_each_script_that_its_mark_gives` in `crates/desk/src/mentions.rs`.

# A camp's first laptop, or a group of its phones, takes the camp's name with it

Status: open, tried

**How it showed.** If a camp's lowest-numbered laptop travels and writes, that camp's news looks as fresh as its write. So it does
if a second laptop leaves with one of the camp's
phones, or two phones leave a camp with no laptop together. This is what is left of [the visiting
laptop](visiting-laptop-freshens-its-camp.md) and [the stray phone](stray-phone-freshens-a-silent-camp.md). It was found
by reading those fixes.

**Cause.** No device knows where it is. A laptop that has left its camp hears just what one hears whose camp has left it, or is
asleep.

**Fix.** Those two fixes cover every case that the roll can tell apart. Believing no device alone would leave a shelter whose desk
does all the writing silent for ever.

**Test.** `known_bug_a_first_laptop_that_has_left_its_camp_brings_no_news_from_it` in `crates/lab/tests/lab/requests.rs`.

# A camp's first laptop, or a group of its phones, takes the camp's name with it

Status: fixed

**How it showed.** If a camp's lowest-numbered laptop travels and writes, that camp's news looks as fresh as its write. So it does
if a second laptop leaves with one of the camp's
phones, or two phones leave a camp with no laptop together. This is what is left of [the visiting
laptop](visiting-laptop-freshens-its-camp.md) and [the stray phone](stray-phone-freshens-a-silent-camp.md). It was found
by reading those fixes.

**Cause.** No device knows where it is. A laptop that has left its camp hears just what one hears whose camp has left it, or is
asleep.

**Fix.** Each age now names the device that it rests on, in the API, on the command line and on the desk. "The last word from north-desk is 3 hours old" is true wherever that laptop has gone, and staff know where their laptops are.
The two earlier fixes stay, since they keep a stray device's write from hiding how long the camp itself has been silent.

**Test.** `the_news_of_a_first_laptop_that_has_left_its_camp_is_given_in_its_name` in `crates/lab/tests/lab/requests.rs`.

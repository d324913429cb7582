# A truck dropped the text that its crew had fetched

Status: fixed

**How it showed.** In an independent test of the core, a nearly empty truck fetched a new sighting and called at three shelters. It then read the sighting as partial, and never asked again.

**Cause.** The fetch ended as soon as the text was on the disk, even in a bundle that the truck was only carrying. It dropped the bundle once that was lasting.

**Fix.** On a phone or a vehicle, a fetch ends only when its texts are kept as answers. A text that is in a bundle is copied, and is then protected like any other fetched text. With no room for the copy, the fetch stays open.

**Cost.** A second copy of such a text while its bundle stays.

**Test.** The story `truck-keeps-the-text-that-it-fetched`.

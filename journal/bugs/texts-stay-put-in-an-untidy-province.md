# Asks for notes from afar kept texts in their camps

Status: open, partly fixed

**How it showed.** In `fork --untidy --seed 73`, simulated at `c3f2551`, 95 of 300 probes never opened. Of 62,161 bodies, 2,994 never left their camp, and 12,821 never reached three shelters.

**Cause.** Shelters asked singly for each note that another district had added to their records. Those asks, their flooded answers and the offers of those took 60% of the bytes, and all went ahead of bundles.

**Fix.** [Such notes now travel unasked](../addenda.md), and answers that only complete a record go last. Every text of that run now leaves its camp and reaches three shelters.

**What is left.** The passes at the borders stay full for the run's 336 hours, and `WholeAtThree` still breaks for a sixth to a quarter of the records. The same scenario passes when it lasts 672 hours. [A later entry](../addenda-first-copies.md) has the figures, and counts the bytes. [Short forms](../short-forms.md) have since made a note a quarter smaller, and the worst border still has no room for them all.

**Test.** The stories `notes-from-afar-keep-texts-in-their-camp` and `note-from-afar-comes-unasked`, and `bodies/addenda_tests.rs`.

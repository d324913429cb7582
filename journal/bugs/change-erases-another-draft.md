# Changing one report erases another that is being typed

Status: open

**How it showed.** An independent test in Chromium found this. Offline, a visitor sent one report, began a second, and pressed Change on the first. The second
was erased with no question.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.

# A headquarters never passed a text to another district for its lasting copies

Status: fixed

**How it showed.** One district had one laptop and another had three. All four were online, and no road was open. After 12 days the first district's write was on one laptop. It was found by an independent tester, a model.

**Cause.** At a headquarters, `Districts::exports` was true only for its own bundles.

**Fix.** A headquarters exports a bundle whose district is short of shelters, and any that is ten days old. Every district that takes an export floods it, so for three days a headquarters offers one only to as few districts as have three shelters online.

**Cost.** Each review at a headquarters counts its links by district.

**Test.** The story `headquarters-strands-a-small-districts-texts`.

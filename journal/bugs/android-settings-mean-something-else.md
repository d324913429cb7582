# The Android app gave the program settings that it reads differently

Status: fixed, and not checked on a phone

**How it showed.** Both were found by reading. Java names a fixed zone `GMT+05:30`, and `TZ=GMT+05:30 date +%z` prints `-0530`, so typed times were 11 hours out. A shelter's host name went to a static program whose resolver needs `/etc/resolv.conf`, which Android lacks.

**Fix.** The app writes a fixed zone in the form that `TZ` takes, and looks the shelter's name up itself when it joins. The address is then fixed. Following a name that moves would need a resolver in the program, fed with each network's servers.

**Test.** `android/test/ProgramTest.java`.

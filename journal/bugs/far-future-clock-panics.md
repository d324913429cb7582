# A clock past the year 9999 makes every request panic

Status: not a bug

**How it showed.** With the process's clock faked that far on, the device dropped each HTTP connection. It was found by an
independent test of the API.

**Cause.** The HTTP library formats the time for its `Date` header, and cannot write such a year.

**Fix.** None. Turning the header off was tried, and the library still formats the time. Linux refuses to set its clock later than
the year 2232 or before 1970, so no device can have such a clock.

**Test.** None, since it takes a library that fakes the time.

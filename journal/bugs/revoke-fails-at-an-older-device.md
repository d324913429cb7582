# The new command line could not revoke at a device that had not been restarted

Status: fixed

**How it showed.** In an independent test of recent fixes, `devices`, `revoke`, `lost` and `reinstate` failed with "missing field `vouched_by`" at a device that still ran the older program.

**Cause.** The command line required a field that only the new program sends.

**Fix.** The field is optional. Without it, `revoke` names the volunteers that the shelter enrolled, as it used to.

**Test.** None. The allowance was removed again, since the command line and the device are one program.

# One owner for accounts, sign-ins and the folder's passwords

**The problem.** Testers, all models, showed nine ways in which an account and its way into the folder came apart. One race made a removed volunteer an administrator in 17 of 18 tries.
An account is a row of the store, and its slot is in `device.key`, which must open before the store can. So no commit covers both.

**The design.** `Accounts` in the node is a lock. The desk's changes and sign-ins hold it, and so does a restore. A `Verified` carries the salt of the password that was checked, and is compared again under the lock.
`reconcile` runs after each start, change and restore. The options below were weighed by reading, and only the chosen ones were built.

## Which of the two is out of date

| option | verdict |
| --- | --- |
| Remove each slot that has no account | A lost store, or a folder that was protected before its first start, would lose every password |
| Note each slot's salt in the store | Old key files beside a new store would pass for current |
| Note it in the vault, and remove a slot whose salt differs | After a lost store and an old drive, this removes the new password. The next sign-in then adds the leaked one |
| Note it in the vault, and remove a slot only if the store has that version's tombstone | Chosen. The backups already carry those tombstones |

The notes follow the vault as a trailing field, which release 0.3.0 ignores.

## The last password

The first plan never removed the last slot, so as not to lock staff out. But a last slot that is out of date opens only to a leaked or a dismissed person's password, so keeping it helps no staff.
A vacant slot takes its place, and the folder stays protected. The restore has signed everybody out, and the next caseworker's sign-in adds a password. A person who removes the last password by hand is still refused.

## Defaults that stay

- **An earlier copy of a folder opens its store after `protect`.** Changing the store's key would not help. The copy has the device's own secret key, with which it can link to the fleet, or open a drive, and get the same records. Only a new enrolment and a revocation end that.
- **The fleet's key opens every folder,** because a forgotten password must lose no report. `fleet create` now asks for a passphrase at a terminal.
- **A keystore takes over a folder that has a password.** A truck whose folder was protected for the journey must start by itself. `protect` now says so, and how to turn it off.

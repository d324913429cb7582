# A repair as root locked the service out

Status: fixed

**How it showed.** The service could not start afterwards, and blamed the drive. It was found by an independent test of the operator's tools.

**Cause.** The new `store.db` belonged to root.

**Fix.** A file that root creates for the store goes to the folder's owner. So do the token, the map and the addresses. Only a file that is certainly new changes hands, so a planted link gains nothing.

**Test.** `a_new_file_belongs_to_the_folders_owner_and_a_links_target_keeps_its_own` in `crates/store/src/system.rs`. It can fail only when it is run as root.

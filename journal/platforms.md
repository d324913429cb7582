# Running on phones and on Windows

**The problem.** Floodline built only from source, for Unix, and had run only on x86-64 Linux. Responders have Android phones and Windows laptops.

## One crate for the system's calls

Fourteen files used Unix-only calls. They now use `crates/platform`, whose functions are named for their purpose, such as "a private file" or "lock this folder".
An earlier trial gave Windows empty stand-ins for Unix's traits. That compiled, but left keys open to other users, and had no drives.

Two calls compile on Windows and mean something else there. `SO_REUSEADDR` on a listener lets a second process take the port, and a folder can be neither opened as a file nor locked.

Wine keeps no creation times, so the fleet key's own file looks like a copy there, and `enrol` needs `--first`. We kept the creation time in the file's identity all the same: on FAT the file index is only a position, and a copy can get the same one.

## Android: a child process, not a library

The app could load the node through JNI, or run the static Linux program. JNI needs the NDK, which was not available, and could have been tested only on a phone.
The static program is the same file that passes the command line's tests under qemu, and its crash does not take the app with it. The risk is that Android 12 and later may kill an app's child processes, so the service restarts it.

Android 11 denies apps netlink's list of interfaces. The app could have handed the node its addresses, but they change as the phone moves. The node asks with `SIOCGIFCONF` instead, which lists only IPv4 addresses.

The service learns the node's state from its log, because polling `status` would wake the phone.

With no `android.jar`, the app compiles against stand-ins. Their constants are not final, so the compiler cannot inline a wrong value.
All 88 of Android's methods that the APK calls were found in NativeScript's declarations of the API, 85 by a script for API level 26 and three, whose types are arrays or generic, by reading.
Those declarations cannot tell `int` from `long`, or `String` from `CharSequence`.

## The static programs keep musl's allocator

A shelter that is built for glibc uses mimalloc. We expected musl's allocator to be far slower, and tried mimalloc in the static x86-64 program too.
The table gives a shelter's CPU time for importing people from a CSV file. Each figure is one run on a heavily loaded machine, and the glibc program was two hours older.

| program | 6,000 people | 15,000 people |
| --- | --- | --- |
| musl | 1.6 and 1.9 s | 6.0 s |
| musl with mimalloc | 1.5 and 1.6 s | 4.6 s |
| glibc with mimalloc | 1.4 and 1.5 s | 6.0 s |

mimalloc took 10 MB more, and its gain was close to the noise. It would also have been linked into the Android app, which we cannot run on a phone, so we left it out.
A shelter with a province's records was not measured, and may gain more.

## Following the deployment guide

The guide was followed from the Debian package, in a fresh Debian 12 virtual machine. That showed:

- The service restarted every two seconds until it had a data folder. It now waits for one.
- A second device on the computer could not share the discovery port if another user ran it.
- The service's user could not write to a drive that the desktop's user had mounted, or to an export file. The guide now runs those commands as root.
- Moving a folder into place, as a draft of the guide did, locked the coordinator out of the other folders: they share one `fleet` file by hard links, and its owner changed. The guide copies the folder.

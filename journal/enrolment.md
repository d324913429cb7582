# Enrolling volunteers far from the coordinator

**The problem.** A shelter must be able to enrol a handheld that other camps will accept without having heard of it, and
must not be able to do more than that.

**The certificate carries its own chain.** The root signs a *delegation*: this shelter's key, its camp, and a share of the
device numbers. A volunteer's certificate includes it, so the root key alone checks both. It is good only for a handheld,
of that camp, with a number in that share. Devices that the coordinator enrols pay one byte for this.

**Numbers are drawn, not counted.** A shelter restored from a backup would count the same numbers again, and two devices
with one number would split the fleet. It draws 21 bits, and checks them against those that it remembers.

**Revoking a shelter revokes its volunteers.** Whoever has the laptop can make any number of them, and nothing trustworthy
says which were made before the theft. A laptop that is only destroyed is declared *lost*, which leaves them alone.

**A longer code instead of a PAKE.** SPAKE2 would allow six digits, but needs a limit on attempts, and then anyone in range
can use up a code by guessing. Twelve characters (60 bits) are too many to try offline within a code's hour, so the code can
be the pre-shared key of an ordinary Noise handshake. It can also be named by its hash, which is how a shelter can say
"expired" or "already used" instead of only "no". Codes live in memory, so no restore can revive one.

**One folder for each device, sharing one list.** The list of 4,000 certificates is 567 KB, which in every folder would be
2.3 GB. The folders hard-link it, and `floodline enrol --csv` made 4,000 of them in 7 s and 64 MB.

**A bug.** The API's token was made by whoever first wanted it. `floodline-lab field` asked a device for its status
while it was starting, each made a token, and the device refused its own command line for good. Now only
enrolment and the holder of the folder's lock make one.

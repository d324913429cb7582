# An erasure hides, is undone, and is ordered again and confirmed. The other text of the same bundle outlasts it, and
# reaches a shelter that has lost its disk.
camp north s0 h0 h1 h2
camp south s1 h3
camp east s2
alone t0
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~900
create h0 r1 person name=Omar_Haddad status=missing text=~900
wait 10s
edit h1 r0 notes=~900
round
round
erase s0 r0
round
expect s1 misses Ana Ruiz
unerase s1 r0
round
round
expect s0 whole r0
erase s0 r0
round
confirm s1 r0
round
round
expect s2 misses Ana Ruiz
list s0 person
wipe s2 1m
heal
expect s2 misses Ana Ruiz
expect s2 whole r1
expect h0 lasting r1

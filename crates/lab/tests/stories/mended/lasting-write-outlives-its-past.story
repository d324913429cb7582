# A handheld shows an edit and then writes, in another camp, which lacks the edit. The write is held back, and
# never marked. A visit home once made the handheld forget what it had shown, and it went back when home was lost.
camp north s0 h0 h1 h2 h3 h4
camp south s1 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14
camp east s2
camp west s3
alone t0 t1
wait 1m
create h4 ana person name=Ana_Ruiz status=missing
wait 1m
repeat 2
pass t0 north
pass t0 south
pass t0 east
pass t0 west
end
edit s0 ana name=Ana_Lopez
wait 5s
expect h4 finds Ana Lopez
move h4 south
create h4 omar person name=Omar_Haddad
declare-lost s1 s0
declare-lost s1 h0
declare-lost s1 h1
repeat 20
pass t0 south
pass t0 east
pass t0 west
wait 3h
end
expect h4 saved omar
expect s1 misses Omar Haddad
expect s1 holds-back
pass t1 south
pass t1 north
lose t1
# Others take the places that a hub has for walkers, so that it carries no log back.
move h9 north
move h10 north
move h11 north
move h12 north
move h13 north
move h14 north
wait 2m
move h4 north
wait 5m
move h4
lose s0
lose h0
lose h1
lose h2
lose h3
lose h9
lose h10
lose h11
lose h12
lose h13
lose h14
move h4 south
wait 10m
expect h4 finds Ana Lopez
wait 5s

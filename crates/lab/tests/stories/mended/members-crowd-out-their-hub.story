# Twenty newcomers have writes that their hub cannot place, so each links to the truck itself. The news that
# the hub needs must not wait behind twenty copies of the valley's notices.
camp north s0 h1 h2 h3 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19 h110 h111 h112 h113 h114 h115 h116 h117 h118 h119
camp south h30 h31 h32
camp east s1 s2 s3 s4 s5 s6 s7 s8 s9 s10 s11 s12 s13 s14 s15 s16 s17 s18 s19 s20 s21 s22 s23 s24
alone t0
wait 1m
create s1 r1 sighting name=Omar_Haddad text=~200
create h1 r0 sighting name=Ana_Ruiz detail*200=~40
wait 1m
pass t0 east
pass t0 north
repeat 20
  read h1$ r0
  wait 1s
  move h1$ south
end
wait 5m
repeat 20
  create h1$ q$ sighting name=Mei_Lin
end
wait 13h
meet t0 south 30s 36KB
wait 1m
expect h30 finds Ana Ruiz
heal

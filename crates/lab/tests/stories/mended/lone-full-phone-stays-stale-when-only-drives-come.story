# Only a drive reaches a small, full phone that is on its own. It must end with the same version as the shelters.
by-drive
camp c0 h1
camp c0 h2
camp c0 h3
camp c1 s1
camp c2 h9
camp c3 h10
camp c3 h11
camp c3 h14
camp c3 h15
camp c4 s4
camp c4 s5
camp c4 h16
camp c4 h17
alone t0
capacity 772KB h17
create h9 r0 sighting name=Omar_Haddad status=missing text=~16063
create h11 r2 person name=Ana_Ruiz status=missing text=~2969
create h17 r4 supply quantity=1000 text=~3537
create h17 r6 person name=Tomas_Berg status=missing text=~11963
drive t0
drive s4
create s5 r7 roster guest/0=Omar_Haddad
wait 7131s
repeat 36
create h17 g19.$ sighting status=seen text=~30000
end
pause s5 3852805ms
edit h17 r2 status=seen_22
edit h17 r0 -text
create s4 r8 supply quantity=1000 text=~2246
wait 28072313us
move h17 
edit h3 r0 text=~5433 round=40
drive h1
edit h2 r0 -text
submit s1 1
drive t0
drive h1
edit h3 r2 status=seen_43
wait 9h
heal

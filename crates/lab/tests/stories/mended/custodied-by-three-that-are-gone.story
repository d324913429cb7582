# A write's three holders are lost with nobody knowing, and its writer, who still has it, walks to another camp.
camp c0 s0
camp c1 s1
camp c1 h2
alone t0
alone t1
capacity 485KB h2
create h2 r0 person name=Omar_Haddad status=missing text=~28153
meet t1 c1 30000ms 7500000B
wait 21250011us
lose t1
repeat 30
create h2 g28.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 965s
wipe t0 1s
move h2 c0
lose s1
edit s0 r0 notes=~2161 status=noted_44
heal

# A phone that was declared lost turns up as the hub of its camp, and sends for a body.
camp north s0
camp south s1
camp east s2
camp hill h0
alone t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~600
declare-lost s0 h0
repeat 2
pass t0 north
pass t0 south
pass t0 east
end
pass t0 hill
fetch h0 r0
expect h0 partial r0
repeat 2
pass t0 hill
pass t0 north
end
pass t0 hill
expect h0 whole r0

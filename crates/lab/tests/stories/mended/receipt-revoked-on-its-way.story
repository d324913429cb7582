# A keeper is revoked while its receipt is on the way to the writer.
latency 2265us
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
camp c0 h3
alone t0
wait 17722ms
create s1 r0 roster guest/0=Mei_Lin text=~1472
create h1 r1 supply quantity=1000 text=~943
wait 19271us
lose s1
edit h3 r0 guest/0=Ivana_Horvat
wait 4s
edit h3 r1 quantity+=-249
wait 975us
create h3 r4 roster guest/0=Ivana_Horvat text=~175
wait 19125us
revoke s0 h0
heal

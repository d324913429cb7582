# A record has 10 MB of text. A phone's first read of it times out, and must hold up nothing after that.
camp north s0 h0 h1 h2 h3
capacity 2000MB h0 h1
wait 1m
create s0 r0 person name=Ana_Ruiz
create s0 r1 person name=Mei_Lin
repeat 160
edit s0 r0 note$=~60000
wait 2s
end
wait 5m
read h3 r0
wait 8s
expect h3 finds Mei Lin
expect h3 partial r0

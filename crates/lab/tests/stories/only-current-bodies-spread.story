# A record is made at one end of the valley, and its notes are rewritten ten times at the other. A pass with
# room for one of those bodies is enough to make it whole where it was made.
camp c0 s0 h0
camp c1 s1
camp c2 s2
camp c3 s3
camp c4 s4
camp c5 s5 h5
alone t0
wait 1m
create h0 r0 person name=Ana_Ruiz text=~2000
wait 10s
repeat 6
  pass t0 c$
end
repeat 10
  edit h5 r0 notes=~20000
  wait 1s
end
pass t0 c5
pass t0 c4
pass t0 c3
pass t0 c5
expect s5 partial r0
meet t0 c0 30s 25KB
wait 1m
expect s0 whole r0
heal

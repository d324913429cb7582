# A shelter forgets a revocation with its disk, and its next ruling must not replace that.
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
alone t0
alone d0
existing h0 r2 supply quantity=1000 text=~267
edit s1 r2 text=~420 round=15
wait 3s
revoke s0 s1
wait 1s
rollback s0 21893ms
wait 9h
declare-lost s0 d0
heal

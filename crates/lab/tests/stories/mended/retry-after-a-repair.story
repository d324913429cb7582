# A repair keeps the retry keys, and later writes must not push them out early.
camp c0 s0
camp c0 s1
camp c0 h0
alone d0
move d0 c0
submit s0 1
wait 86s
create h0 r10 person name=Ivana_Horvat status=missing text=~785
truncate s0 1809966ms
wait 3246s
submit s0 1
edit s0 r10 status=seen_43
wait 13405263us
submit s0 1

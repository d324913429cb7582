# A salvaged write is not shown before what it depends on.
camp c0 s0
camp c0 h0
create s0 r0 roster guest/0=Tomas_Berg text=~17863
wait 4831822us
edit h0 r0 guest/1=Ivana_Horvat
wait 56669us
wait 17233us
move h0 
truncate h0 177ms
wait 6112s
read h0 r0

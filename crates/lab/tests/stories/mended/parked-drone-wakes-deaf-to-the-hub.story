# From hostile world 120071018. A drone that cannot hear the camp's hub writes just after a hang.
camp c3 h10
camp c3 h11
camp c3 h12
camp c3 h13
camp c4 s2
camp c4 s3
camp c4 h16
alone d0
deaf d0 s3
create h11 r0 supply quantity=1000 text=~956
wait 83285us
hang d0 2009968ms
move d0 c4
wait 22s
wait 1997s
edit d0 r0 quantity+=-32
wait 6065s

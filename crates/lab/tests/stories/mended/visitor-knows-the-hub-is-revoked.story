# Only a visitor knows that the camp's hub is revoked. Its write needs the others' disks.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h7
wait 477s
revoke s0 h3
create h7 r2 roster guest/0=Ana_Ruiz text=~1728
edit h0 r2 guest/2=Ana_Ruiz
wait 32726us
move h0 c1
wait 124s

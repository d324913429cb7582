# From hostile world 128001021. A truck's crew edits a record that is in its log, and then shows somebody else's write.
camp north h5
camp south h9
alone t0
create h5 rice supply quantity=1000
pass t0 north
create t0 ivana person name=Ivana_Horvat status=missing
wait 1s
edit h9 ivana status=alive
edit t0 rice place=Mill
wait 5m
pass t0 south
read t0 ivana
wait 1s
expect t0 shows rice quantity 1000

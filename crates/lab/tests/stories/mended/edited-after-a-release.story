# A handheld releases a record, and edits it again before it has a hub.
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
camp c1 s2
camp c1 h2
create s2 r0 sighting name=Ivana_Horvat status=missing text=~4322
create h2 r1 sighting name=Kofi_Mensah status=missing about=r0 text=~28363
edit h1 r0 -text
edit h1 r1 status=seen_8
wait 256s
move h1 c1
release h1 r0
edit h1 r0 status=seen_34
wait 338041us
edit h1 r0 status=seen_35

# A shelter revokes its own camp's hub. The other members must hear of that, with no vehicle near.
seed 6498
camp c0 s0
camp c0 s1
camp c0 h0
camp c0 h1
alone t0
revoke s0 s1
create s0 r3 person name=Kofi_Mensah status=missing text=~2403
heal

# A shelter loses power before it has saved what it showed, and then loses a place that it never showed.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c3 s3
camp c3 h9
alone t1
wait 2373ms
create h1 r0 person name=Kofi_Mensah status=missing text=~6023
wait 656097us
move h9 c0
wait 14880us
edit s0 r0 name=Mei_Lin
wait 61678us
move h0 c3
wait 3502us
wipe s0 1s
wait 40s
create h9 r11 supply quantity=1000 text=~15569
move h1 c3
wait 126249us
wait 419860us
power s0 51796ms
move h9 c1
wait 1347s
rollback s0 2462635ms
heal

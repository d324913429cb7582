# A small handheld took three empty bundles, let go of them to make room for a large one, and took them again, without end.
seed 1002224  # Passing
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c2 s2
camp c2 h7
camp c2 h8
camp c3 h9
camp c3 h10
camp c4 s3
camp c4 h11
alone t0
capacity 464KB h0
capacity 1794KB h1
capacity 985KB h2
capacity 814KB h3
capacity 450KB h9
capacity 980KB h10
capacity 463KB h11
existing h7 r0 person name=Ana_Ruiz status=missing text=~20425
existing h3 r1 roster guest/0=Kofi_Mensah text=~1525
meet t0 c0 30000ms 7500000B
wait 663us
wait 1726us
wait 118us
edit h11 r1 guest/1=Mei_Lin
wait 2507us
power h2 43ms
wait 5527us
meet t0 c0 220ms 160779B
wait 1299us
wait 57s
repeat 8
create h9 g3.$ sighting status=seen text=~30000
wait 2s
end
read h10 r1
wait 8639us
edit h9 r0 status=seen_4
wait 76444us
wait 635us
wait 278us
meet t0 c4 1432ms 181B
wait 3706us
skew h11 -4715471s
wait 8172us
move h0 c2
wait 19119us
meet t0 c4 30000ms 7500000B
wait 39771us
edit s3 r0 status=seen_5
wait 2671us
read s3 r1
wait 16002us
edit h11 r0 status=seen_6
wait 135us
create s3 r2 supply quantity=1000 text=~11554
wait 5074us
read s3 r0
wait 92464us
list s0 supply
wait 41366us
wait 1s
repeat 36
create s2 g7.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c2 30000ms 7500000B
wait 196us
meet c1 c2 3460ms 134B
wait 615us
search h0 Tomas Berg
wait 534us
crash h7 20544ms
wait 3423us
wait 344s
wait 1946us
move h7 c4
wait 361us
edit h0 r0 name=Mei_Lin
wait 14039us
create h0 r3 supply quantity=1000 text=~23035
wait 573us
wait 1772s
edit h7 r0 status=seen_10
wait 3671264us
create h10 r4 roster guest/0=Tomas_Berg text=~12813
wait 100261us
edit h5 r4 text=~27581 round=11
wait 73181us
wait 632us
wait 1169us
create h9 r5 sighting name=Kofi_Mensah status=missing about=r4 text=~8881
wait 48691us
wait 1763s
meet t0 c1 773ms 59361B
wait 4533us
wait 3946us
create h4 r6 roster guest/0=Tomas_Berg text=~2108
wait 64890us
meet t0 c1 30000ms 7500000B
wait 84620us
wait 112173us
skew h1 5062360s
wait 414us
move h1 c4
wait 4003us
create s0 r7 supply quantity=1000 text=~3557
wait 1733us
edit s0 r1 guest/2=Kofi_Mensah
wait 924us
power h2 1260297ms
wait 255us
edit s0 r0 status=seen_14
wait 12718us
edit s0 r0 status=seen_15
wait 54250us
wait 97s
edit h11 r1 guest/0=Tomas_Berg
wait 32038us
edit h9 r0 status=seen_17
wait 32520us
edit h9 r7 quantity+=-293
wait 82454us
edit h10 r3 quantity+=-321
wait 5362us
create h10 r8 sighting name=Ivana_Horvat status=missing about=r0 text=~4718
wait 156us
move h9 c0
meet t0 c3 1264ms 432908B
wait 92025us
wait 109172us
meet t0 c3 26207ms 23921B
wait 195002us
move h10 c4
wait 26513us
fetch h1 r2
wait 4341us
fetch s0 r3
wait 203857us
wait 769us
search h1 Ivana Horvat
wait 20939145us
edit h3 r8 status=seen_25
wait 10960720us
meet t0 c4 807ms 35988B
wait 130286us
create h11 r11 supply quantity=1000 text=~3695
wait 19420us
meet t0 c4 30000ms 7500000B
wait 783532us
create h9 r12 supply quantity=1000 text=~4200
wait 264us
edit h10 r0 status=seen_26
wait 27916715us
read h1 r6
wait 11338338us
move h7 c1
wait 65855us
wait 19827s
create h10 r13 supply quantity=1000 text=~3656
wait 2561us
edit s3 r4 guest/1=Ana_Ruiz
wait 603974us
create s3 r14 supply quantity=1000
wait 42279us
wait 80862us
wait 44s
wait 52404us
move h6 c3
wait 232us
search h7 Tomas Berg
wait 27204us
power h4 866014ms
wait 247us
submit h3 1
wait 31027us
edit h4 r4 -guest/1
wait 201us
edit h3 r3 text=~5615 round=32
wait 74197us
wait 8683s

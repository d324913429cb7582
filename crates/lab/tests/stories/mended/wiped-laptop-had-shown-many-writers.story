# A client has been shown the work of more writers than its token can name, some of it at positions that only the laptop had.
# After a wipe the phones hand those writes in again, at other positions. The same session must then be answered.
camp north s0 h0 h1 h2 h3 h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14 h15 h16 h17 h18 h19 h20 h21 h22 h23 h24 h25 h26 h27 h28 h29 h30 h31 h32 h33 h34 h35 h36 h37 h38 h39 h40 h41 h42 h43 h44 h45 h46 h47 h48 h49 h50 h51 h52 h53 h54 h55 h56 h57 h58 h59 h60 h61 h62 h63 h64 h65 h66 h67 h68 h69
radio 250KB
wait 2m
create h0 ana person name=Ana_Ruiz
wait 10s
repeat 70
create h$ first$ sighting name=Guest_Number text=~2000
end
wait 500ms
repeat 70
create h$ second$ sighting name=Guest_Number text=~2000
end
wait 500ms
list s0 sighting
wait 100ms
wipe s0 1s
wait 4m
expect s0 finds Ana Ruiz

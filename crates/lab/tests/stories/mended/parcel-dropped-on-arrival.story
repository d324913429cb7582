# A hub asks for a bundle, and has no room by the time that it comes. Its camp must find another hub.
seed 14016
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c1 h7
alone d0
capacity 969KB h2
capacity 1144KB h3
create s0 r0 roster guest/0=Ivana_Horvat text=~6367
create h0 r5 sighting name=Ana_Ruiz status=missing about=r0 text=~9977
create h6 r6 roster guest/0=Tomas_Berg text=~25478
edit h7 r5 name=Omar_Haddad
wait 6450s
repeat 28
create h3 g11.$ sighting status=seen text=~30000
wait 2s
end
heal

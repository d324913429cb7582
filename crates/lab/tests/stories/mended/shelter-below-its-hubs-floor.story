# A shelter comes back to a hub that has let go of what it lacks. It is still the only third disk.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
alone t0
alone d0
capacity 671KB h0
capacity 799KB h1
capacity 1571KB h2
existing s0 r1 sighting name=Kofi_Mensah status=missing text=~5034
power s0 5213953ms
pause d0 2049153ms
create h1 r5 roster guest/0=Ana_Ruiz text=~26353
wait 141s
move d0 c0
edit h1 r1 notes=~12161 status=noted_17
wait 13s
repeat 6
create h2 g19.$ sighting status=seen text=~30000
wait 2s
end
create h2 r9 roster guest/0=Ivana_Horvat text=~9604
wait 4094078us
lose h0
repeat 6
create h2 g30.$ sighting status=seen text=~30000
wait 2s
end
repeat 34
create h2 g37.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c0 30000ms 7500000B
power d0 6167006ms
wait 8283s
create h2 r18 supply quantity=1000 text=~3238
heal

# fails: Broken (Dependencies)
# Damage takes every row that names an edit which a phone has shown. The phone knows that it may have shown more than its
# rows say. It walks to a camp that lacks the edit, and after its first refresh there it shows a new session the older roster.
camp hill h0
camp north h1 h2
camp town s0
existing s0 guests roster guest/0=Ana_Ruiz text=~810
edit h2 guests guest/2=Tomas_Berg
wait 7s
read h1 guests
wait 1s
truncate h1 5s
move h1 hill
wait 5m
read h1 guests
wait 2m

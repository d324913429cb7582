# North's laptop is upgraded first, and its phones, the truck and South are not. Writes, texts, receipts, a mark, an
# erasure and a revocation cross by link, and then by drive. South is upgraded half way.
camp north s0 h0 h1 h2
camp south s1 h3 h4
camp east s2
alone t0
upgrade s0 h1 h3 s2
wait 1m
create h0 ana sighting name=Ana_Ruiz status=alive text=~2000
create h1 omar person name=Omar_Haddad status=missing text=~900
create h3 lena person name=Lena_Novak status=missing text=~900
wait 10s
expect h0 custodied ana
expect h1 custodied omar
expect h3 custodied lena
edit h1 omar withheld=yes
revoke s0 h4
round
round
round
expect s1 whole ana
expect s2 whole lena
expect s1 shows omar withheld yes
expect h0 lasting ana
expect h3 lasting lena
create h4 false sighting name=Made_Up
erase s0 lena
round
expect s1 misses Lena Novak
expect s1 misses Made Up

create h1 ivo sighting name=Ivo_Petrov status=alive text=~2000
create s1 mei sighting name=Mei_Tanaka status=alive text=~2000
erase s0 omar
wait 1m
drive s0 s1 s2
expect s1 whole ivo
expect s2 whole ivo
expect s2 whole mei
expect s1 misses Omar Haddad

upgrade s1
crash s1 10s
heal
expect s0 whole mei
expect h1 lasting ivo

# Sixty writes at once. Two crossings of each, as they were written, take all of the two minutes. Compressed, they do not.
radio 30KB
camp c0 h0 h1 h2 h3 h4 h5
wait 1m
repeat 60
create h4 r$ sighting status=seen text=~30000
end
wait 5m

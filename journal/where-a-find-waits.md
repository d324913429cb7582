# Where a find waits

## The question for many machines

With cores, where do the hours go between a sighting and its last shelter, at full size? One `basin` needs 33 GB and over two hours of CPU, and each `fork` half an hour,
so they are played side by side on machines of 8 cores: one for each `fork`, and four for `basin`.

# How many paths do twelve servers hold?

The target is a billion paths on twelve servers of 8 cores and 32 GiB. One machine of 32 cores cannot answer that: it is full with three servers and their load.

## The questions for separate machines

1. At 400 million paths, each of twelve servers holds as much as one of three does at full size. What does it spend on top of that, in cores and memory, before and during an event? That is the part which grows with the cluster. It needs 12 servers and 16 machines of load.
2. Once that part is cut, does `billion.yaml` hold, with one server killed during the event? If not, what is the largest size that does, and what limits it?
3. Do the five promises hold at full size while machines lose power, pause, are cut off or are wiped during `bad-day.yaml`, by the record of an independent client? That needs three servers and four machines of load.

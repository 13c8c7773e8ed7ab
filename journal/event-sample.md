# Drawing an event of millions of paths

The page's graph, and the "unreachable" and "round trip" of alerts, need old and new routes. The ledgers give exact counts
at once, but routes must be read path by path, and the page asks every two seconds.

## Which paths to read

[event-sample/main.go](event-sample/main.go) compares the ways on a live cluster. The error is the worst, over all hops, in the
share of paths that left or joined the hop. This is one run on one server with 25 million paths, on a busy machine.

| Way | Paths read | Time | Worst error |
|---|---|---|---|
| every path | 2,356,229 | 13.5 s | |
| the first page of the listing | 2,000 | 38 ms | 85 points |
| a hash of the path | 503 | 55 ms | 3.0 |
| **a hash of the path** | 2,004 | 77 ms | 1.8 |
| a hash of the path | 8,002 | 166 ms | 1.8 |

The event was still growing while it was read, which is probably why 8,000 did no better than 2,000.
Reading everything takes longer than an answer may be old. The first page is in order of vantage point, so it shows one corner
of the event. On an event of 5,816 paths it was only 3 points off, so a small test would have let it pass.

So listings gained `one_in`. It keeps the paths whose hash is lowest, rather than every nth, so that the sample of a growing
event stays mostly the same from one refresh to the next. The sample is summed up on the server, which makes one piece of
code serve the page, alerts and post-mortems, in an answer of about 20 kB of JSON.

A sample cannot see a handful of broken paths among a million. An alert rule with a filter draws a sample of its own,
which is all of a small customer's paths.

## What to draw

Hops are ranked by the number of changed zones that they are in or beside, and the rest of each route is skipped over. The
first version drew 18 hops and every link between them. In screenshots, dozens of hairlines crossed the few ribbons that
mattered. It now draws 12 hops and the suspects, and leaves out links under a sixtieth of the widest node. The first layout also
sloped, because old routes were pushed up and new ones down in every pass; now only the first passes do that, and each column
is centred. Marking all five suspects alike drew the eye nowhere, so the likeliest stands out.

## Round-trip times

A new trace mostly stops where it meets the old route, so the destination is seldom timed after a change. The comparison is made
at the farthest hop past the change that both traces timed. With discovered routes, 1,122 of 1,978 sampled paths had such a pair.
With routes imported in bulk, which carry no times, 2 of 1,883 did, and the page headed the event with "+4.3 ms" on their word.
It now takes five.

## The post-mortem

It is the page's own drawing code with the event's description embedded, under a policy that allows that one script by its hash.
Static SVG from Go would open in more places, but the layout would then exist in two languages; that was not built. Where
scripts do not run, the file shows the command line's text instead.

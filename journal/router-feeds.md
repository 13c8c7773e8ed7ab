# Hints from the routers

## The problem

A change that moves one prefix shares no link with any other, so only the turn of all paths meets it: over an hour at
full size. The provider's routers know at once. But they say a great deal: a BMP session opens with every peer's whole
table, a million prefixes each, and every hint is an entry in the catalog's log and at least a probe at every vantage point.

## The design

Nothing is stored, and every server that listens works alone. A message becomes subjects (a prefix or a hop), which are
merged, wait in one lane for each BGP peer or syslog sender, and leave in turn, 25 every 250 ms.

| Choice | Why |
|---|---|
| No table of routes | It would tell a real change from a new community, but costs a million entries for each peer of each router, in a process whose memory is sized for routes. A needless hint costs a few probes of a bounded share. Not built. |
| A full lane becomes one hint at the peer | It covers the opening table, a session reset and a policy change with one rule. End-of-RIB markers would cover only the first, and only where a router sends them. |
| A peer in flood is not parsed | Its header alone is read: 4 million messages a second on one core (`BenchmarkTable`). |
| Newest first | A lane of 1,000 takes 10 s to drain even alone. In order of arrival, news would wait out the whole target. |
| Every hint is given again after 3 s | Adj-RIB-In is reported before best-path selection, and long before a large table reaches the line cards. The repeat is also the retry after an election. |
| Syslog is searched, not parsed | IOS, IOS XR and Junos each break RFC 3164's header in their own way, and all that is wanted of it is a name that the inventory has. |
| The far end of a link is guessed | Paths that leave by an interface show the neighbour's address, which the inventory lacks when it is another network's. A wrong guess matches no path and costs no probe. |

## What was wrong at first

- GoBGP's `SplitBMP` asks for more data for ever after a bad header, and accepts a length of zero. The framing is ours.
- A flood was first counted in all of a sender's syslog lines, so a chatty router would never have left it. Only link news counts.
- With FRR the hint for a shifted /32 reached the planner at once, and nothing was found. A hinted path got one probe, at a
  hop that the old and new routes shared. A hint at a prefix says nothing of where the route differs, so it needs a trace.
  With one, five shifts took 0.4 to 0.7 s each at a budget of 300, and up to 9.7 s at 20, where hints get 4 probes a second.

## Reading only the prefixes

Public captures and reports showed seven ways to lose a BMP hint. Five came from using GoBGP's parser, which is made for a BGP speaker: it refuses an OPEN for one unknown
capability, drops MP_REACH_NLRI for an empty next hop, reads on into the prefix for a withdrawn label, and must be told whether there are path ids.
FRR 8.4 agrees on ADD-PATH and sends no ids; an old GoBGP did the reverse.

| Option | Result |
|---|---|
| Parse with the library, and again the other way after an error | Not built. A wrong reading often has no error: a path id of 1 is three default routes and a /1 |
| Step over everything but the prefixes, read them both ways, and take what is plausible (chosen) | Below |
| The same, without reading the OPENs at all | The rows "not agreed" below: it would lose 104 updates in 200,000 from a router with large ids |

Of 200,000 drawn IPv4 updates for each row, with one to four prefixes of which 60% were /24s:

| Path ids sent | ADD-PATH | Lost a prefix | Gave a needless hint |
|---|---|---|---|
| none | not agreed | 0 | 0 |
| none | agreed | 0 | 251 |
| under 65,536 | either | 0 | 0 |
| any of 32 bits | agreed | 0 | 1,563 |
| any of 32 bits | not agreed | 104 | 1,563 |

A Loc-RIB has no address to stand for its flood. Its updates' next hop was considered, but withdrawals have none, and the paths that cross the new next hop now are not
those that moved. Eight of the prefixes are kept instead. Eight is a guess: about what a vantage point traces for hints in a second.

Syslog's list of event names had grown with each vendor. It is now a thing and what became of it (`NBR_CHG`, `IF_STATE`), or a sentence that says so.
That admits some messages which are no news, and they cost only hints. The tests' vendor messages are our own, after manuals and reports. None was captured from a router.

## What it does not do

A real change from a peer that is in flood is lost, and so is one said while the server was down. Both are left to the watch.

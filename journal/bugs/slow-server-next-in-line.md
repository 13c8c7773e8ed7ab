# Handovers between slow servers left probers without orders for 30 s

- **Found by:** a run on twelve separate servers ([`eight-times.yaml`](../twelve-servers/eight-times.yaml), 128 shards, three copies). One run.
- **How it showed:** From about 104 s, 91 vantage points had no orders for some 30 s, and no acknowledgement for some 23 s. Of all reads, 0.5% were refused. No promise broke.
- **Likeliest cause:** `Node.Next` names the first server in a shard's order that is up, even if it is slow or behind. `group.heir` passes over such a server. So the one that takes over has kept no atlas, and must draw it before it gives an order.
- **Fix:** None yet. Both should go by one rule.
- **Test:** `TestWhoTakesOverBesideASlowServerWasNextInLine`, which is expected to fail. It shows that the two disagree, and not the length of the wait. It passes if only the leader is slow.

## Measured

Servers 0, 10 and 11 held the same 32 shards. Server 0 had been killed at 29 s, and started at 59 s.

| At | What happened |
|---|---|
| 95 s | Server 0 is 17,000 entries behind, and leads nothing. Servers 10 and 11 lead 17 and 15 shards |
| 102 to 106 s | Server 0 is still 5,000 behind at first. Terms rise, some by two, and the waits for orders begin |
| 106 s | Server 0 calls itself slow. By 109 s server 11 leads 23 shards |
| 112 s | Server 11 calls itself slow. Its host withheld 36% of its cores from 85 to 147 s |
| 117 to 124 s | Server 10 leads 31, and then all 32 |
| 131 s | Server 0 leads 10 again. Orders resume by about 134 s |

From 85 to 147 s, server 10 spent 36 core-seconds drawing atlases, 27 of them in planners that could give no orders meanwhile.

## Guessed

- Metrics came only every 7 s, and never show server 0 with more than one shard before 131 s. That it took shards at about 104 s and gave them up at once is read from the terms.
- Server 0 was owed its shards, and so next in line for them, which makes the others drop their atlases. Which server kept which was not recorded.
- The acknowledgements probably stopped only because probers had nothing left to report. Their pauses began 4 to 9 s after the waits for orders.
- The refused reads came between 100 and 110 s in the part that was read, while the catalog changed leaders too.

Even with one rule, only one of three holders keeps an atlas, so two handovers within seconds still end at a cold server. That is the known issue [`new-leader-gives-no-orders`](../../docs/known-issues.md#new-leader-gives-no-orders).

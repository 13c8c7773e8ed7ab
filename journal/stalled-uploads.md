# No sender holds up another

At 1fb2b1e one chunked import that stalled after 100 KiB kept a call of 6 KiB waiting for 29 s, and so did 150 stalled queries. A body of unknown length booked room for the
largest request before it came. Only exclusions paid for bytes as they arrived.

| Option | Why not, or what it costs |
|---|---|
| Pay as bytes arrive, and refuse when the room is full, as exclusions did | 150 bodies of 60 KiB fill the 8 MiB of calls, and a burst of honest calls would be refused where it now waits. Not built |
| Book as before, and take the room back from a body that is a second late | stalled bodies queue for it too: 150 of them pass in 19 s, by calculation. Not built |
| Pay as bytes arrive, wait when the room is full, and drop late bodies only when another needs their room or slot (chosen) | room for arriving bodies beside that of admitted ones: up to 80 MiB more for uploads |

Bodies that are half in could wait for each other for ever, so one at a time may stand outside the limit.
At first that one was counted too, with 64 MiB of room. Then one long upload shut out the rest, and eight imports of 64 MiB at once took a server to 897 MiB, against 788 before. Uncounted, with 16 MiB of room, they take 857 (one run each).
A body is late when it is a second behind a pace of 64 KiB a second. Silence alone would not do, since a byte now and then would keep the room.
A fast start earns no credit, or 60 MiB and a stall would hold it for a quarter of an hour. A slow sender that is in nobody's way is left alone.

Senders that keep that pace can still fill the room, and others then wait as they would behind any large upload.

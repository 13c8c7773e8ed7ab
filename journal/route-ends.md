# Where a route ends, and when silence is the prober's own

## The destination's address is not the destination

A route was `reached` if its last hop had the destination's address. That is wrong both ways: hosts answer from other
addresses, and middleboxes put the destination's on routers' replies.

The first idea for files was to cut a trace at the first reply from the destination. The Atlas samples refute it. About
1,200 traces show that address more than once, 932 of them twice in a row and 192 three times, and the sizes of the
replies show that the last is the echo reply and the others are time exceeded. Four more have it at hop 1 and again twelve
routers later. mtr and `scamper -N` are the opposite: they ask several TTLs at once, and every repeat is an arrival. So the
rule depends on how the tool stops, and the ICMP type decides wherever a file has it.

A borrowed address is stored as silent. Kept, it would give each path a first hop of its own, which shares nothing in the
route tree, and `Diff` would join the borrowed hop of one route to the real end of another.

An arrival from another address is stored as the destination, so that a host which answers from two in turn does not change.
Over UDP that looks like a firewall's default refusal. A forwarding router has already said time exceeded one TTL earlier,
and a host never does, so a trace can tell; a single check cannot, and takes the last trace's word.

An echo reply quotes nothing. Matching by sequence number alone would let a late reply end another path, so the request
carries a 16-bit digest of its destination, with a word that keeps the checksum as it was.

## A NAT that randomises ports

Each time its mapping expires, a flow is hashed afresh. With Linux masquerading in front of a two-way balancer, 3,000 UDP
paths open an event (`TestANATThatRandomisesPortsMakesNoEvent` with the remedy off).

| Option | Outcome |
|---|---|
| Detect the NAT from the quoted packet | Linux restores the quoted port and checksum, so there is nothing to see. |
| Keep mappings alive | 250,000 paths every 30 s is 28 times the budget. |
| Compare idle flows with busy ones | It needs a known balancer and a wait as long as the unknown timeout, and the false event begins as soon. |
| Report the branches as balancing by packet | That is remembered for the whole shard, so one vantage point would blind the others at those hops. Kept only for branches of unequal length. |
| **Look for the old hop on other flows** | Built. If it is still in use for the destination, forwarding has not changed. |

The last hides a real rehash and a new branch, so it applies only where a NAT is certain and the flow has ports. It would
also hide the return of a failed branch, so the prober remembers which hops it has shown to be out of use. Only this option was built.

## A prober that cannot measure

Refused sends, a lost source address and filtered replies all looked like a quiet network. Now each makes the prober
blind, which the leader does not count as being heard, so the one existing rule for freshness covers them.

Two wrong guesses. A raw socket goes on sending from an address that the host has lost, with no error, so the address is
looked for three times a second. And discarding results while blind was not enough: in the namespace lab a trace that began
deaf and ended just after the filter was lifted reported a black hole. Silence now counts only if the prober heard other
replies during its second half, with no deaf spell since.

## Proving a black hole

A remap that started at the last answering hop found that hop in place and carried the rest, so it confirmed the very route
that was broken. It now needs a reply from beyond its start, at 0.5 probes more for each remap (9.3 against 8.8 under 4% loss).
The 0.9 s of silence used to be filled with retries; waiting instead, and asking two hops and the destination, brings the proof to 10 probes.

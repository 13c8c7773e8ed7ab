# Areas, levels and IPv6's own topology

## The problem

The topology was one flat graph. On real dumps it [dropped a link in a second area](bugs/ospf-links-in-two-areas.md), and was
[sure of IPv4's way for IPv6](bugs/isis-ipv6-topology.md). Keeping both links would not have been enough: routers prefer a way inside an area to a shorter one outside it.

## The model

A link has a **lane** for each area or level, and each topology, that it is in, with that lane's metrics. Ways are found hop by hop, as routers forward:
inside the destination's area if the router is in it, else over the backbone, else through its own area to the backbone. So distances are now found towards a step's end, and not from its start.

Some things are not in what is read: whether routes are let into a level 1 or stub area, whether level 1's are passed up, and by BGP-LS the area of a border router's address.
The way is found under each answer, and the shares are averaged. A router is sure only if it is on them all.

| Option | Verdict |
|---|---|
| One graph with every link | Sure and wrong wherever an area's rule decides. Not built |
| Infer nothing between areas | Loses the pages of every network with two. Not built |
| Read every prefix, and so which are passed on | Exact, but most of a BGP-LS table is prefixes, and a step does not say which one its tunnel goes to. Not built |
| **Lanes, and each open answer tried** | Chosen |

Routers and links are stored as arrays, which release 0.5.0 would refuse to see grow. Lanes go in keys beside them, which it passes over. They [wait for cluster version 4](bugs/upgrade-lost-links.md) all the same, or servers would infer different ways.

## Against real routers

`frr/testdata/make_random.py` builds eight FRR 8.4.4 routers in three areas, with random links, one-way metrics, LANs, stubs, overload bits and links with no IPv6.
It records two routers' dumps and every kernel's ways. The test reads those recordings.

Of 1,577 pairs in 24 networks, 1,529 are exact. In the other 48 the true way is among those left open, and none is sure and wrong.

The first run, of 514 pairs, had 7 wrong, all in IS-IS:

- Level 1's routes were taken to be passed to level 2 by every border router, as RFC 1195 has it. FRR 8.4 does not, so both are now tried.
- A router that was overloaded only in IPv6's topology was taken to be no exit. The guess was that FRR's default route heeds only the standard bit.

Eight more networks then had 2 wrong of 528, which showed that it heeds neither. An overloaded exit is now one of the open answers. The last eight, recorded after that, had none wrong of 535.

## What is left

- A link that leaves one level or topology, and stays in another, opens no event. Two parallel links with no addresses, one in each level, look like that.
- OSPF's summaries of routes are taken to change no way.
- An area with a virtual link counts as part of the backbone too. That has not run on routers, and BGP-LS does not tell of it, nor of stubs.
- An OSPFv2 dump is still used for IPv6, which is right for 6PE and may not be for OSPFv3.
- A link that is left out for lack of a metric is told only in the log.

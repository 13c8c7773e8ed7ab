# A healthy host paged, if it was listed with a UDP port

**Found by** a tester, a model, before any release had it.

**How it showed.** Three probers watched eight hosts by UDP to port 53, and nothing failed. Hosts with one error a second for each source and no burst, or two a second for all sources, gave 3 or 4 pages in 110 s, in each of five runs. Release 0.5.0 gave none. Linux's burst of six did no harm.

**Cause.** [No ping vouches for such a path any more](listed-udp-filter-unseen.md). The datagrams that took the pings' place all went within a second, which is one step of a ration. The checks that followed the false change then used up the ration.

**Fix.** If only the host is silent and no ping may ask it, it is asked every 0.3 s for 3.6 s. The prober must hear other replies throughout.

| Hosts | Runs that paged before | After | False `dark` changes a run, before | After |
|---|---|---|---|---|
| One a second for each source | 2 of 2 | 0 of 3 | 7 and 18 | 0 |
| Two a second for all | 1 of 1 | 0 of 3 | 20 | 0 or 1 |
| The same, and others take four in five | 2 of 2 | 1 of 3 | 27 and 31 | 3 |

**What failed.** At first the prober sent no controls in the longer wait, took itself for deaf, and gave the trace up. A span of 4.5 s outlasted an idle prober's own test of its gateway, whose packet `TestOtherPacketsDoNotVouchForThoseThatAPathIsTrackedBy` does not allow.

**Test.** `TestAHostThatIsBrieflyOutOfRepliesToAPortIsNotDark`.

**Cost.** A filter on the port was listed after 10 s, against 7.

**What is left.** A host whose replies mostly go to others still goes dark at times (`listed-busy-host-goes-dark`). Remembering from trace to trace that it rations was not tried.

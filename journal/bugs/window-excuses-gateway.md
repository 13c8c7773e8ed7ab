# A window on a customer's port excused a black hole at one site's gateway

**Found by** a tester, a model, before any release had it. It came with [judging by the break](../judged-by-its-break.md).

**How it showed.** A window allowed an outage on a customer's port, which stayed up. One site's gateway dropped that customer's packets, and nobody was paged. Release 0.5.0 paged in 21 s.

**Cause.** Silence after the first hop, like a refusal, may be a route that was lost anywhere ahead. So any work on the way into that network excused it, and nothing could take the excuse back.

**Fix.** `oncall/passage.go` looks for a witness: another site's path to the same destination. The links that it crosses are struck from the break's suspects. If the window then explains nothing, the path pages.
The witness is traced, the dark path 20 s later, and then the witness again. That holds for refusals and for windows on an AS too.

| Option | Why not |
|---|---|
| Never take silence for a lost route | A gateway that has lost its routes rations its refusals, so planned work would page |
| Page unless the other sites are cut off too | They may not have been traced yet |
| One trace of the witness | Sites lose a route one after another, and get it back so. Either end of the work would page |
| Any path through the port as witness | Work may withdraw only some of a customer's prefixes |

None of those was built.

**Test.** `TestAWindowOnACustomersPortExcusesNoBlackHoleAtOneSitesGateway` draws 48 stories, of which two in three must not page. On real processes the tester's story pages after 28 s.

**Cost.** Three traces for each group of like paths, and at most 16 small listings for a rule in one look. A new leader starts them again.
With no other site that reaches the destination through the work, probes cannot tell, and the window still excuses the path.

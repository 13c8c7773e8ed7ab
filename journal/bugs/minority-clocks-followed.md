# A minority of wrong clocks was followed as servers left or joined

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** Two of five servers were a day ahead, and were removed within 5 s. Every server was then a day ahead, for good. A joiner whose one peer was as wrong as itself did the same.
- **Cause:** Every recent reading counted, against a majority of whatever the roster then was. At an empty joiner that was its own `peers`.
- **Fix:** Only members' clocks count, this server's own included. The clock steps only on a report from this server's cluster, which also brings the roster up to date.
- **Test:** `TestOnlyTheClocksOfMembersCount`.

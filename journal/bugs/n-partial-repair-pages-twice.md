# Paths that a repair left cut off paged a second time

**Found by.** An independent model testing the clients and connectors.

**How it showed.** A repair brought back all but a customer's 40 paths. Their alert fired on, and 25 s later another opened for the same paths.

**Cause.** Such paths hold their alert, and they also become an event of their own. Alerts knew of no link between the two.

**Fix.** An event does not match a rule on unreachable paths while nine in ten of those were cut off by an earlier event, were not seen back between, and have that one's alert firing under the rule.
It pages after all if its other paths match, or if it still matches once that alert has closed (`oncall/sequel.go`).

**Test.** `TestPathsThatARepairLeftCutOffPageOnce`.

**Cost.** A sample of the new event is compared with each such alert's event every 10 s. If the same paths fail again before any was traced back, that counts as the first alert's flap.

**Attempts that failed.** None.

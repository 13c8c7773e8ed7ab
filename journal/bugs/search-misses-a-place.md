# A search missed the events at a place

**Found by** an independent model, comparing the page with the command line.

**How it showed.** A /32 or /31 found no event on its link. A transit AS found none whose paths crossed it. A report on an AS had 2 path-minutes of a failure inside it, of about 4,200.

**Cause.** The page compared suspects' addresses as text, and the report went by destinations alone.

**Fix.** Both ask the server's one test of [places](../places.md). The page also samples recent events' paths for an AS.

**Test.** `TestASearchKnowsAPlaceByAllItsNames`, `TestAReportOnAnASCountsWhatSurelyHappenedInIt`, `TestThePageReadsAQuestionAsItWasMeant`.

**Cost.** `report --as` gives larger figures, and lists events twice. Only the ten newest incidents are sampled.

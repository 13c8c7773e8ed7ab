# Labels were counted and read in two ways

**Found by** an independent model, comparing the page with the command line.

**How it showed.** A row `customer=acme` had 216 paths, and 400 behind its link. A customer 4711 was read as an AS. A report with a misspelt label, or with two, said "No path was watched".

**Cause.** Filters ignore case, and rankings did not. Each view read typed text in its own way.

**Fix.** Rankings and reports join spellings. The views share `readFilter`, which asks the cluster whether there is such a label.

**Test.** `TestALabelsRowCountsWhatItsFilterPicks`, `TestThePageReadsAQuestionAsItWasMeant`.

**Cost.** One more count when a bare number or name is typed. Later fixes: [numbers](as-read-as-weight.md) and [`quality`](quality-splits-spellings.md).

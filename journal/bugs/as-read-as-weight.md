# The page read an AS number as a weight

**Found by** an independent model, testing the fixes to searches on real servers.

**How it showed.** One destination had the weight 3356. During an event of AS3356, the page's report for `3356` was empty, and did not say why.

**Cause.** A number was a label's value if any label had it, and the weight is stored as a label. A label such as `vlan=3356` did the same.

**Fix.** A value under any name leaves the weight out. An AS that has paths or events comes before a label. Every view that takes a number says so when it has two readings, and links to the other.

**Test.** `TestThePageReadsAQuestionAsItWasMeant`.

**Cost.** One more count when a number is typed, and a few more calls if a label has it.

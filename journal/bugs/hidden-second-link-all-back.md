# A hidden link's repair gave the all-clear while another kept its paths away

**Found by** a tester, a model.

**How it showed.** Two links in a row failed 20 s apart, and the first was mended. The event said that every path came back, and no other opened.

**Cause.** The second loss was weighed once, when no path crossed it. An undone event of the topology presumed all its paths back.

**Fix.** Losses are weighed again at each look. The second link's event opens in the entry that ends the first, whose paths count as away while that has them. See [the design](../hidden-detours.md).

**Test.** `TestARepairHandsOnThePathsThatAnotherLinkKeepsAway`, `TestAHiddenLinksRepairIsNoAllClearWhileAnotherKeepsItsPathsAway`.

**Cost.** The second link pages by itself.

# A removal that was given up could land after the same caller's import

- **Found by** reading [the design of edits](../one-order-of-edits.md), which named the gap.
- **Showed as** an acknowledged import whose path was then gone, in a test that holds the removal on its way.
- **Cause:** an import waited for the edits that the catalog had committed. One that was confirmed but not yet committed came later.
- **Fix:** an import first commits an empty entry to the catalog. That takes its place behind every write that was confirmed before it.
- **Test:** `TestAnImportComesAfterARemovalThatIsStillOnItsWay`.
- **Cost:** one more commit for each call of `Import`.
- **Failed attempts:** none.

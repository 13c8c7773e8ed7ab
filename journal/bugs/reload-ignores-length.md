# A reload ignored a prefix's new length

- **Found by** an independent model, testing the running cluster.
- **How it showed:** A /24 that was corrected to a /22 stayed a /24.
- **Cause:** The digest of a list had only addresses and labels.
- **Fix:** It has the rows as written. An old digest still counts if the recorded prefixes are the file's, so an upgrade is no edit. The old row goes in the same entry as the new, which keeps its routes.
- **Test:** `TestAPrefixThatChangesOnlyItsLengthIsLoadedAndKeepsItsTarget`.

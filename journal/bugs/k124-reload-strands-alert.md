# Editing a firing rule doubled its alert

**Found by.** An independent model testing alerts and access.

**How it showed.** After `severity` was edited, Alertmanager held both, and the first was never resolved.

**Cause.** Labels were built from the present configuration at each post.

**Fix.** An alert stores its labels and its Alertmanagers for each rule, and is resolved under those.

**Test.** `TestWhatFiredIsResolvedWhateverBecomesOfItsRule`.

**Cost.** An edit applies to new alerts only. A renamed rule fires beside the old name until the alert closes.

**Attempts that failed.** None is on record.

# Large maintenance windows took memory without bound, and slowed every alert

- **Found by:** an independent model, from reading the code. A developer model then showed it on a running server.
- **How it showed:** after 53 windows of 22,000 addresses each, `acafab4` had peaked at 2,196 MiB, and a window of one hop took 1.5 s to add. 1,000 were allowed.
- **Cause:** windows were bounded by number alone. They share one setting with the alerts, which is logged whole at each change.
- **Fix:** `SetWindow` refuses what would take all windows past 2 MiB. A state that is already larger still opens, and takes edits that do not enlarge it. The same script now has its third window refused at once, at a peak of 133 MiB, and the small one added in 0.03 s. Each was run once.
- **Not chosen:** 2 KiB for each window gives the same bound, but refuses a list of a hundred addresses.
- **Test:** `TestAllWindowsTogetherHaveALimitInBytes`.
- **Cost:** windows that have ended count for the week that they are kept, so someone who fills the limit must wait for that.

# After a restore, a listed exclusion could not be lifted by its list

**Found by.** An independent model, testing the running cluster.

**How it showed.** A network was listed after the backup, and a prober brought it back before the list was loaded. It stayed excluded when it left the file, with no warning.

**Cause.** A server with no memory takes what is already excluded to have been excluded by hand, and leaves it out of the list's record.

**Fix.** The rules note which networks only a prober has asked for. A list may claim those.

**Test.** `TestAListedNetworkThatAProberBroughtBackCanLeaveTheList`.

**Cost.** A field in the rules, from cluster version 2. A network that was both listed and excluded by hand after the backup now goes with the list, as it would without a restore.

**Attempts that failed.** None.

# After a restore or a lost disk, an old copy of a list lifted exclusions

- **Found by** an independent model testing the fixes to configured lists.
- **Showed as** the newest exclusion gone, with `config_in_force` 1 at every server.
- **Cause:** any version that the catalog did not know counted as an edit. After a restore or an upgrade it does not know the old ones either.
  A reload also let any copy overtake a load that was unfinished, even one that another server had under way.
- **Fix:** an unknown version whose file is older than the one in force is stale, and is remembered as such. A later date proves little, since a new machine gives it to any copy.
  So a server with no memory lifts exclusions only if it loaded the version in force, or at a reload. Otherwise it adds its networks, warns, and shows `config_in_force` 0
  until that version is loaded. Only the server that began a load may replace it with an older file.
  For exclusions, [one rule](n-old-copies-of-lists.md) has since replaced this.
- **Test:** `TestAnOldCopyReplacesNoList`, `TestAnOldCopyThatIsReloadedDoesNotOvertakeALoad`.
- **Cost:** after a restore to other addresses, an exclusion that left the file since the backup stays until a reload. The other lists go by the files' dates,
  so an old copy that the cluster never saw is loaded if it has the latest date.
- **Failed attempts:** none.

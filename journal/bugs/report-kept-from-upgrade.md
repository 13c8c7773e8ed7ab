# A report that was asked during an upgrade stayed wrong

**Found by.** An independent model that tested a rolling upgrade.

**How it showed.** After the upgrade one server gave an old event 0 dark path-minutes, and the others 18.

**Cause.** Servers of 0.3.0 cannot be asked for trails, so a report does without them until the upgrade ends. What a long-closed round did was then cached for good.

**Fix.** Whether the cluster is upgrading is part of what the caches of effects and harms are valid for.

**Test.** `TestAReportThatWasMadeDuringAnUpgradeIsNotKeptAfterIt`.

**Cost.** The first report after an upgrade reads its rounds again.

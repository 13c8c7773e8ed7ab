# A notice that was sent again after an upgrade had more fields

**Found by** an independent model, testing upgrades.

**How it showed.** A webhook refused a notice of 0.3.0. The upgraded server sent it with the same id, and three more empty fields.

**Cause.** Fields were added to notices, and `letterFormat` was not raised.

**Fix.** It is now 4, and a letter of format 3 is sent by 0.3.0's own description of a notice. So is one that is posted while the cluster is mixed, since an older server may send it next.

**Tests.** `TestANoticeOfAnEarlierReleaseIsSentAgainAsItWas`, with files that 0.3.0 wrote, and `TestANoticeOfAMixedClusterHasOnlyTheFieldsThatAllItsServersKnow`.

**Cost.** Notices have no `severity` until the upgrade is over.

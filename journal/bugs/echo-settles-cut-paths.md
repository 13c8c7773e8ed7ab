# An outage that was dropped as an echo kept its paths from the next event

**Found by** `TestAFailureThatWaitsForARepairIsShownForThePathsThatStayAway`, on one seed of 70, once [chores were paced differently](idle-shards-keep-the-cap.md).

**How it showed.** Three of 60 refused paths were `superseded` in their event, and no other reported them.

**Cause.** An unshown event had taken those three, and then four others went home from an earlier one. So it was settled as an echo, which made their broken routes the usual ones.

**Fix.** An unshown echo that cuts paths is dropped as undone, like that of a slow repair. Its paths keep their earlier routes, and the next site takes them. It costs no probes but the traces of those paths.

**Test.** That story, with `deny` on seed 1.

# A failure soon after a repair lacks its paths

**Found by.** A tester, a model, on FRR routers, in 4 runs of 4.

**How it shows.** A core router reboots and is back. Some 20 s later a border router loses power, which moves 210 paths. From 11 to 189 of them were in no open event two minutes later, and with 16 missing the event said "at most 0 more".

**Cause.** On the routers, `Judge.Returned` ruled the new moves to be returns from the closed event, though those paths were already home. All had joined a port that faces the rebooted router. By reading, it is the last loop's `Regained`, which holds for `term.Converging` after the event was last stirred. No fix has been tried.

**Test.** `TestAFailureSoonAfterARepairHasItsPaths` is expected to fail. There all 180 moved paths join such a port, and no event opens. It passes without the first reboot.

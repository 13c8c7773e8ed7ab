# One damaged disk of three kept the other two down

**Found by.** An independent model, in the last check of 0.5.0. After a loss of all power the cluster was down for 201 s, until the damaged directory was moved by hand.

**Cause.** Servers that restart together cannot tell that their disks are not old, so they wait for every member. The third exited at each start, and told only its log why.

**Can the two prove that they have everything?** Not while the third is silent. A write may have been synced by the third and one of them, and that one may have been rolled back since. That is a minority's loss, and they would see the same as with two good disks and a dead machine.
They can once it says that its disk is damaged. It is then the minority that the first promise allows for, so their own disks are good.

| Option | Verdict |
|---|---|
| The server moves its directory aside, and starts empty | It needs twice the space, and a lone server would found an empty cluster. Two that did so would pass over the data that `salvage` could save |
| It runs for a while with an empty disk in memory, and answers | It would look like a member that comes and goes, and each run would unsettle a change of members |
| **It tells its peers, and exits as before** | Chosen, and the only one built |

**Fix.** For up to 3 s before it exits, it calls each of its `peers`. They stop waiting for it, unless the damaged and the empty voters together are no minority. Servers of 0.5.0 refuse the call, and wait as they did.
The word holds until a later run of that server is heard of. Under systemd it is repeated at each restart, so the order of starts does not matter.

**Cost.** A damaged server exits up to 3 s later. A machine that does not come back at all is still waited for, as above.

**Tests.** `TestOneDamagedDiskOfThreeDoesNotKeepTheOthersDown` and `TestADamagedDiskIsWaitedForIfAnotherIsEmpty`. The simulation of replication does not yet draw this fault.

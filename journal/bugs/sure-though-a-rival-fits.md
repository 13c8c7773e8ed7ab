# A cause was sure though another happening gave the same replies

**Found by** the scorer's `wrong_places`, in one drawn run of ten.

**Cause.** Sureness went by odds alone. A new link is some ninety times rarer than a failure, so a rival that no reply spoke against still lost. Of six cases, two were new links, two were routers on a border, and two were small parts of a larger cause.

**Fix.** `mayBeDrawnAway` keeps a lost link a guess while a link that no route had explains its moves, and no packet was seen lost. Rules for the other cases [failed](../claims-and-evidence.md#what-failed), so wrong places are hardly rarer.

**Test.** `TestALinkThatANewOneMayHaveEmptiedIsOnlyGuessed`.

**Cost.** Fewer right causes are sure: a drained link whose spare had never been used is now a guess. [The figures](../claims-and-evidence.md#the-third-batch) are in the journal of claims.

## A second pass

The evidence of each call of `Locate` was recorded in 71 drawn runs, which included all that had a wrong place of 200, and replayed under each rule. That takes seconds, where a run takes a minute.
The first three rules were tried on 370 events, with 18 wrong and 155 placed. The others were added to those three, on 491 events with 10 wrong and 210 placed.

| Never sure | Wrong | Placed | Kept |
|---|---|---|---|
| A link or border, while one router that nothing has passed explains its moves | -5 | -1 | yes |
| A gained link that routes had before | -1 | 0 | yes |
| A change of port alone, in an AS that shows three hops or fewer | -2 | -1 | yes |
| The same in any AS | -3 | -18 | no |
| A gained link whose paths left a silent hop | -2 | -2 | yes |
| While several routers that nothing has passed explain all moves together | -1 | -2 | yes |
| A border whose paths are cut off | -1 | -4 | yes |
| A gain that explains under 95% of the moves | -1 | -5 | no |
| A link with under 12 traces | 0 | -2 | no |

They are `hasRival`, and `TestACauseIsOnlyGuessedWhileARivalGivesTheSameReplies` shows them. Six of the 18 are left. The rules were chosen on those very cases, so expect more on fresh seeds.
Two are dead routers that a wrong alias made look alive, two are tunnels in an AS that shows many hops, one is two causes in one event, and one is a shifted prefix that was taken for a new peering.

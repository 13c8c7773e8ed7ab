# A cause was sure though another happening gave the same replies

**Found by** the scorer's `wrong_places`, in one drawn run of ten.

**Cause.** Sureness went by odds alone. A new link is some ninety times rarer than a failure, so a rival that no reply spoke against still lost. Of six cases, two were new links, two were routers on a border, and two were small parts of a larger cause.

**Fix.** `mayBeDrawnAway` keeps a lost link a guess while a link that no route had explains its moves, and no packet was seen lost. Rules for the other cases [failed](../claims-and-evidence.md#what-failed), so wrong places are hardly rarer.

**Test.** `TestALinkThatANewOneMayHaveEmptiedIsOnlyGuessed`.

**Cost.** Fewer right causes are sure: a drained link whose spare had never been used is now a guess. [The figures](../claims-and-evidence.md#the-third-batch) are in the journal of claims.

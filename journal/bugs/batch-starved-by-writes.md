# Imported routes from before a failure passed for current while its ledger was busy

**Found by** a model, when [a change to the search](../lazy-search.md) made `TestALargeImportDuringAnEventOfManySitesTakesSeveralDecisions` fail. Without that change it failed on 5 seeds of 24, none of them the usual two.

**How it showed.** Two seconds after an import, 12,000 routes through a failed link were current. The ledger had them as waiting, and suspected of nothing.

**Cause.** Latecomers are placed with the batch of proofs, which was due 300 ms after the last write of any kind. An event with a hundred sites writes more often than that, so the batch never came. Each rewrite meanwhile listed the latecomers as believed to have stayed. Proofs went with the rewrites, but what was learnt of detours waited too.

**Fix.** The 300 ms count from the last batch.

**Wrong guess.** That the rewrite was waiting for sites which had not been assessed. Listing latecomers as suspected in that case changed nothing.

**Test.** `TestALargeImportIsNotCurrentOnTwelveSeeds`. The story passes on 24.

# A count through a hidden router lacked an acknowledged route

**Found by** a tester, a model, on real servers: 3 runs of 3.

**How it showed.** After an import was acknowledged, one server counted 2 paths through a hidden router, and then another counted 1. It lasted up to 3 s.

**Cause.** Those paths are chosen by their steps, and each server kept its count of the steps for 3 s. The new route took a step that none had before.

**Fix.** No count of the steps is shared any more. At first only lists and counts of paths asked afresh, which left `impact` behind. The loop that watches the topology keeps its own for 10 s.

**What it costs.** Each such question, and each of its pages, asks every shard once more. That has not been timed at full size.

**Test.** `TestAHiddenRouterHasTheStepsOfRoutesThatWereJustStored`.

# A count through a hidden router lacked an acknowledged route

**Found by** a tester, a model, on real servers: 3 runs of 3.

**How it showed.** After an import was acknowledged, one server counted 2 paths through a hidden router, and then another counted 1. It lasted up to 3 s.

**Cause.** Those paths are chosen by their steps, and each server kept its count of the steps for 3 s. The new route took a step that none had before.

**Fix.** A question about a hidden router counts the steps afresh. The loops that watch the topology still share a count.

**What it costs.** Each such question, and each of its pages, asks every shard once more. That has not been timed at full size.

**Test.** `TestAHiddenRouterHasTheStepsOfRoutesThatWereJustStored`.

# A mistake in a template's `range` passed the load

**Found by** an independent model, testing the running cluster.

**How it showed.** `config check` passed, and then no alert could be sent.

**Cause.** The lists of the sample notices were empty.

**Fix.** Each is tried again with every field set and two items in every list. Maps stay empty, and a branch on a particular value can still hide a mistake.

**Test.** `TestAMistakeInATemplatesRangeIsRefusedAtTheLoad`.

**Cost.** A server now refuses such a template, so run `config check` before upgrading.

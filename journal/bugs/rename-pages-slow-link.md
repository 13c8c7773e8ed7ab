# Renaming a rule paged again for each slow link

**Found by.** A tester, a model.

**How it showed.** A minute after a reload that only renamed the rule, the webhook got a second `degraded`.

**Cause.** Each further rule's name was news to its webhooks.

**Fix.** If one of the alert's rules is gone, a further one is no news to the webhooks that have been told.

**Test.** `TestRenamingARuleDoesNotTellOfASlowLinkAgain`.

# Renaming a rule after a loss closed its alert

**Found by.** A tester, a model.

**How it showed.** An alert had outlived the loss of its shard. It closed one hold after its rule was renamed, with the paths still dark.

**Cause.** Witnesses are kept by the rule's name, and the heir had none. An empty list passed for proof.

**Fix.** A rule also has the witnesses of the rules that are gone. An import does not show a witness to be back.

**Test.** `TestRenamingARuleKeepsItsWitnesses`, `TestAnImportDoesNotShowLostPathsToBeBack`.

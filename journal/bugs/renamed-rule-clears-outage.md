# Renaming a rule gave a false all-clear

**Found by** an independent model, testing the running cluster.

**How it showed.** 200 paths had been dark for 32 minutes. A reload renamed the rule, and the alert closed.

**Cause.** Only rules with the alert's old names could hold it.

**Fix.** `Config.Heirs`: once one of an alert's rules is gone, any rule in force may hold it.

**Test.** `TestRenamingARuleIsNoAllClear`.

**Cost.** An alert whose rule is deleted goes on while another rule on unreachable paths matches.

# An empty label or a repeated filter was misread

**Found by.** An independent model testing the clients and connectors.

**How it showed.** `--label customer=` picked the paths with no customer, and `--vp ams --vp fra` only those of fra.

**Cause.** The check for empty values did not look inside pairs, and the parser keeps a flag's last value.

**Fix.** Both are errors.

**Test.** `flags.txtar`, in `TestScripts`.

**Cost.** A script that overrode a flag by repeating it now fails.

**Attempts that failed.** None is on record.

**Afterwards.** An independent model showed that the first fix also refused `vantage-points set --label tier=`, which removes a label. That flag is exempt.

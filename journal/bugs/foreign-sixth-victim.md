# A sixth victim was told to no webhook

**Found by.** A tester, a model.

**How it showed.** A stranger held five customers' prefixes, and took another's in silence.

**Cause.** News was looked for among the five names of the summary.

**Fix.** Each victim has a kept route, and the untold are listed first. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestEachOfManyVictimsIsListedInSomeNotice`.

**Cost.** An alert may keep 512 routes where it kept 64, and a spreading leak gives an update each 15 s.

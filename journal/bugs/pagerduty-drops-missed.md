# PagerDuty was never told what it had missed

**Found by** a model that read the templates as a tester.

**How it showed.** After three days, notices that a receiver has not taken are folded into one `missed` notice. `pagerduty.tmpl` made nothing of that kind, which counts as delivered, so those alerts vanished.

**Cause.** The template was written before that kind existed, and nothing tried it on one.

**Fix.** The template sends it as a warning of its own. The templates' test in `examples` has the case. It costs nothing. Copies that users have made need the same block.

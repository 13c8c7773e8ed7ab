# The PagerDuty template ignored a rule's severity

**Found by** an independent model.

**How it showed.** A `critical` rule on moved paths or on loss arrived as a warning, and an `info` rule on an outage as critical.

**Cause.** Notices had no severity, so the template went by the unreachable paths.

**Fix.** A notice has the gravest of its rules'. It stays unset for a rule that names none: Alertmanager's default, `warning`, would have quietened outages that page today. The template's old guess serves for those, and for names that PagerDuty refuses.

**Tests.** `TestANoticeHasTheGravestSeverityOfItsRules`, and the templates' test in `examples`.

**Cost.** Users must copy the template again.

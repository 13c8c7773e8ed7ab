package alert

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Posting is how Alertmanagers know an alert under one rule. It outlasts an edit of the rule, since an alert with
// other labels is another one to them, and the first would never be resolved.
type Posting struct {
	Labels map[string]string `cbor:"1,keyasint"`
	To     []string          `cbor:"2,keyasint,omitempty"`
}

// notePostings fixes the labels of the rules that have newly matched, and adds the Alertmanagers that a rule now tells.
func (a *Alert) notePostings(cfg Config) {
	for _, rule := range cfg.InForce() {
		if !slices.Contains(a.Rules, rule.Name) {
			continue
		}
		p, known := a.Postings[rule.Name]
		if !known {
			p.Labels = map[string]string{"alertname": "RoutingEvent", "event": fmt.Sprint(a.ID), "rule": rule.Name, "severity": cmp.Or(rule.Severity, "warning")}
			maps.Copy(p.Labels, rule.AlertLabels)
		}
		for _, name := range cfg.alertmanagers() {
			if rule.Tells(name) && !slices.Contains(p.To, name) {
				p.To = append(p.To, name)
			}
		}
		if a.Postings == nil {
			a.Postings = map[string]Posting{}
		}
		a.Postings[rule.Name] = p
	}
}

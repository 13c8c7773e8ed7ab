package alert

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Posting is how Alertmanagers know an alert under one rule. It outlasts an edit of the rule, since an alert with
// other labels is another one to them, and the first would never be resolved.
type Posting struct {
	Labels map[string]string `cbor:"1,keyasint"`
	To     []string          `cbor:"2,keyasint,omitempty"`
	// From is when a rule on events first matched, and Ended when it ceased to while its alert went on.
	From  route.Time `cbor:"3,keyasint,omitempty"`
	Ended route.Time `cbor:"4,keyasint,omitempty"`
	// Past are the Alertmanagers to which it had ended before they were owed word of another rule.
	Past []string `cbor:"5,keyasint,omitempty"`
	// Tally is set for a rule on unreachable paths.
	Tally *Tally `cbor:"6,keyasint,omitempty"`
}

// owe has an Alertmanager hear of a rule that has come to fire. Those that have ended there must not fire with it.
func (a *Alert) owe(receiver string, now route.Time) {
	for rule, p := range a.Postings {
		if p.Ended != 0 && a.End(rule, receiver, now) <= now {
			p.Past = including(p.Past, receiver)
			a.Postings[rule] = p
		}
	}
	a.Hearing.owe(receiver)
}

// End returns when an Alertmanager should take a rule's alert to have ended, or zero.
func (a *Alert) End(rule, receiver string, now route.Time) route.Time {
	p := a.Postings[rule]
	if slices.Contains(p.Past, receiver) {
		return p.Ended
	}
	return a.Hearing.End(receiver, cmp.Or(p.Ended, a.Closed), now)
}

func (a *Alert) notePostings(cfg Config, now route.Time) {
	known, identity := maps.Clone(a.Postings), map[string]string{"alertname": "RoutingEvent", "event": fmt.Sprint(a.ID)}
	if a.Foreign != nil {
		identity["alertname"], identity["evidence"] = "ForeignRoute", "bgp"
	}
	a.Postings = cfg.postings(a.Postings, cfg.rulesFor(a), a.Rules, identity)
	for rule, p := range a.Postings {
		if known[rule].Labels == nil {
			p.From = now
			a.Postings[rule] = p
		}
	}
}

// postings fixes the labels of the rules that have newly matched, and adds the Alertmanagers that a rule now tells.
func (c Config) postings(postings map[string]Posting, rules []Rule, matched []string, identity map[string]string) map[string]Posting {
	for _, rule := range rules {
		if !slices.Contains(matched, rule.Name) {
			continue
		}
		p := postings[rule.Name]
		if p.Labels == nil {
			p.Labels = rule.labelsWith(identity)
		}
		for _, name := range c.alertmanagers() {
			if rule.Tells(name) && !slices.Contains(p.To, name) {
				p.To = append(p.To, name)
			}
		}
		if postings == nil {
			postings = map[string]Posting{}
		}
		postings[rule.Name] = p
	}
	return postings
}

func (r Rule) labelsWith(identity map[string]string) map[string]string {
	labels := map[string]string{"rule": r.Name, "severity": cmp.Or(r.Severity, "warning")}
	maps.Copy(labels, identity)
	maps.Copy(labels, r.AlertLabels)
	return labels
}

// Gives reports whether an alert at an Alertmanager has all the labels of some rule.
func (c Config) Gives(labels map[string]string) bool {
	return slices.ContainsFunc(c.allRules(), func(r Rule) bool {
		for name, value := range r.labelsWith(nil) {
			if labels[name] != value {
				return false
			}
		}
		return true
	})
}

func postedTo(postings map[string]Posting) (names []string) {
	for _, p := range postings {
		names = append(names, p.To...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// severity returns the gravest of some rules', or nil. One that is unset or of the operator's own making may be graver than a warning.
func (c Config) severity(matched []string) *string {
	rank := func(r Rule) int {
		return map[string]int{"critical": 2, "error": 1, "warning": -1, "info": -2}[r.Severity]
	}
	rules := slices.DeleteFunc(c.allRules(), func(r Rule) bool { return !slices.Contains(matched, r.Name) })
	slices.SortStableFunc(rules, func(a, b Rule) int { return cmp.Or(rank(b)-rank(a), cmp.Compare(b.Severity, a.Severity)) })
	if len(rules) == 0 || rules[0].Severity == "" {
		return nil
	}
	return &rules[0].Severity
}

package alert

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// Defaults for a Config.
const (
	DefaultWait = 10 * time.Second
	DefaultHold = 2 * time.Minute
)

// DefaultRules apply when there are no others. They are above the size of everyday change at the edge.
//
// None is about delay or loss. Such rules tell of a link that degrades and moves no route, but healthy links have been blamed under
// heavy noise, and older webhooks do not expect their notices. Add them once `changewatch quality` has agreed with your network
// for some days and your receivers take those notices. See journal/delay-and-loss.md.
var DefaultRules = []Rule{
	{Name: "rerouted", MinPaths: 1000, MinPercent: 0.05},
	{Name: "unreachable", MinUnreachable: 100, MinPercent: 0.01, Severity: "critical"},
}

// DefaultForeignRule applies unless some rule is about foreign routes. It takes BMP, and customers with origins, for it to match.
var DefaultForeignRule = Rule{Name: "foreign-route", MinForeignPrefixes: 1}

// Config says which events are worth an alert, and who is told. Give every server the same.
type Config struct {
	// Wait is how long an open event is measured before it is judged, so that the first alert has its size.
	Wait *time.Duration `yaml:"wait"`
	// Hold is how long an undone event must stay away before its alert closes.
	Hold *time.Duration `yaml:"hold"`
	// PageURL is where people reach the web page.
	PageURL   string     `yaml:"page_url"`
	Rules     []Rule     `yaml:"rules"`
	Receivers []Receiver `yaml:"receivers"`
	// Expected says which routes to customers' prefixes are not foreign.
	Expected []foreign.Expected `yaml:"expected"`
}

// Rule matches an event that passes all its thresholds, counting only the paths that pass all its filters.
type Rule struct {
	Name string `yaml:"name"`

	VantagePoint       string            `yaml:"vantage_point"`
	VantagePointLabels map[string]string `yaml:"vantage_point_labels"`
	Prefix             string            `yaml:"prefix"`
	AS                 uint32            `yaml:"as"`
	Labels             map[string]string `yaml:"labels"`

	// Where holds sides of the operator's border, and Neighbours AS numbers and relations.
	Where      []string `yaml:"where"`
	Neighbours []string `yaml:"neighbours"`

	MinPaths uint32 `yaml:"min_paths"`
	// MinPercent is of the tracked paths that pass the filters. With MinUnreachable, it is they that must be unreachable.
	MinPercent     float64 `yaml:"min_percent"`
	MinUnreachable uint32  `yaml:"min_unreachable"`
	// MinWeight is a sum over the paths, each with its destination's weight. With MinUnreachable, only those count.
	MinWeight float64 `yaml:"min_weight"`
	// With MinDelay or MinLoss, which is a percentage, it matches degraded links and no event. The paths are those that cross one.
	MinDelay time.Duration `yaml:"min_delay"`
	MinLoss  float64       `yaml:"min_loss"`
	// With MinForeignPrefixes it matches foreign routes to so many prefixes, and no event. Its filters are about their customers.
	MinForeignPrefixes uint32 `yaml:"min_foreign_prefixes"`

	// Severity and AlertLabels are labels for Alertmanager. Notices have the first too.
	Severity    string            `yaml:"severity"`
	AlertLabels map[string]string `yaml:"alert_labels"`
	// Receivers are all if empty.
	Receivers []string `yaml:"receivers"`
}

// Receiver is a webhook or an Alertmanager.
type Receiver struct {
	Name         string `yaml:"name"`
	Webhook      string `yaml:"webhook"`
	Alertmanager string `yaml:"alertmanager"`
	// SecretFile holds the key that signs a webhook, and TokenFile a bearer token.
	SecretFile string `yaml:"secret_file"`
	TokenFile  string `yaml:"token_file"`
	// TemplateFile makes a webhook's body out of a notice.
	TemplateFile string `yaml:"template_file"`
}

// Waits returns how long an event is measured, or an outage awaits one, before it is judged.
func (c Config) Waits() time.Duration { return *cmp.Or(c.Wait, new(DefaultWait)) }

func (c Config) hold() time.Duration { return *cmp.Or(c.Hold, new(DefaultHold)) }

// InForce returns the rules on events.
func (c Config) InForce() []Rule { return c.rules(false) }

// Heirs returns the rules that keep an alert firing, given those that raised it. If one of those is gone, any may be it under a new name.
func (c Config) Heirs(raised []string) []string {
	var all []string
	for _, rule := range c.InForce() {
		all = append(all, rule.Name)
	}
	if slices.ContainsFunc(raised, func(name string) bool { return !slices.Contains(all, name) }) {
		return slices.Concat(raised, all)
	}
	return raised
}

// DegradationRules returns the rules on delay and loss.
func (c Config) DegradationRules() []Rule { return c.rules(true) }

func (c Config) rules(onDegradations bool) []Rule {
	all := slices.DeleteFunc(slices.Clone(c.Rules), Rule.onForeignRoutes)
	if len(all) == 0 {
		all = slices.Clone(DefaultRules)
	}
	return slices.DeleteFunc(all, func(r Rule) bool { return r.onDegradations() != onDegradations })
}

// ForeignRules returns the rules on foreign routes.
func (c Config) ForeignRules() []Rule {
	if !slices.ContainsFunc(c.Rules, Rule.onForeignRoutes) {
		return []Rule{DefaultForeignRule}
	}
	return slices.DeleteFunc(slices.Clone(c.Rules), func(r Rule) bool { return !r.onForeignRoutes() })
}

func (c Config) allRules() []Rule {
	return slices.Concat(c.InForce(), c.DegradationRules(), c.ForeignRules())
}

// rulesFor returns those that an alert can fire under.
func (c Config) rulesFor(a *Alert) []Rule {
	if a.Foreign != nil {
		return c.ForeignRules()
	}
	return c.InForce()
}

// Ripe reports whether an event has been measured for long enough to be judged.
func (c Config) Ripe(e *api.Event, now time.Time) bool {
	return e.GetClosedAt() != nil || now.Sub(e.GetOpenedAt().AsTime()) >= c.Waits()
}

// Link returns the address of a view of the web page, or "" if the page's own is not known.
func (c Config) Link(view string) string {
	if c.PageURL == "" {
		return ""
	}
	return strings.TrimRight(c.PageURL, "/") + "/#/" + view
}

// Filter returns the paths that the rule counts.
func (r Rule) Filter() *api.PathFilter {
	return &api.PathFilter{VantagePoint: r.VantagePoint, Prefix: r.Prefix, Asn: r.AS, Labels: r.Labels, VantagePointLabels: r.VantagePointLabels}
}

// Least returns the fewest reported paths with which an event can match, given how many pass the filters.
func (r Rule) Least(tracked uint32) uint32 {
	return max(1, r.MinPaths, r.MinUnreachable, r.share(tracked))
}

// Extent is what an event did to the paths that pass a rule's filters, of which Tracked are.
type Extent struct {
	Tracked, Paths, Unreachable uint32
	Weight, UnreachableWeight   float64
}

// Matches reports whether an event passes all the thresholds.
func (r Rule) Matches(x Extent) bool {
	if r.MinUnreachable > 0 {
		return x.Paths >= r.MinPaths && x.Unreachable >= max(r.MinUnreachable, r.share(x.Tracked)) && x.UnreachableWeight >= r.MinWeight
	}
	return x.Paths >= r.Least(x.Tracked) && x.Weight >= r.MinWeight
}

// Pierces reports whether it matches for its unreachable paths, which planned work does not excuse.
func (r Rule) Pierces(x Extent) bool {
	if r.MinUnreachable == 0 {
		x.Paths, x.Weight = x.Unreachable, x.UnreachableWeight
	}
	return r.Matches(x)
}

func (r Rule) share(tracked uint32) uint32 { return uint32(r.MinPercent / 100 * float64(tracked)) }

// Tells reports whether the rule's alerts go to a receiver.
func (r Rule) Tells(receiver string) bool {
	return len(r.Receivers) == 0 || slices.Contains(r.Receivers, receiver)
}

var (
	labelName = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*$`)
	// ownLabels identify an alert at Alertmanager.
	ownLabels = []string{"alertname", "event", "rule", "severity"}
)

// Check reports the first thing that is wrong. It reads no file.
func (c Config) Check() error {
	if c.Waits() < 0 || c.hold() < 0 || max(c.Waits(), c.hold()) > event.SettleAfter {
		return fmt.Errorf("alerts: wait and hold must be from 0s to %v", event.SettleAfter)
	}
	if c.PageURL != "" && !isURL(c.PageURL) {
		return fmt.Errorf("alerts: page_url %q is not an http or https address", c.PageURL)
	}
	receivers, rules := map[string]bool{}, map[string]bool{}
	for i, r := range c.Receivers {
		if err := cmp.Or(claim(receivers, r.Name), r.check()); err != nil {
			return fmt.Errorf("alerts: receiver %d (%s): %w", i+1, r.Name, err)
		}
	}
	for i, r := range c.Rules {
		if err := cmp.Or(claim(rules, r.Name), r.check(receivers)); err != nil {
			return fmt.Errorf("alerts: rule %d (%s): %w", i+1, r.Name, err)
		}
	}
	said := map[route.ASN]bool{0: true}
	for i, e := range c.Expected {
		if said[e.AS] || e.Origins == nil && e.Upstreams == nil || slices.Contains(slices.Concat(e.Origins, e.Upstreams), 0) {
			return fmt.Errorf("alerts: expected %d (AS%d): it needs an as that no other has, and origins or upstreams that are AS numbers", i+1, e.AS)
		}
		said[e.AS] = true
	}
	return nil
}

func claim(names map[string]bool, name string) error {
	if name == "" || names[name] {
		return errors.New("it needs a name of its own")
	}
	names[name] = true
	return nil
}

func isURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != ""
}

// check never quotes an address, since those of webhooks often hold a secret.
func (r Receiver) check() error {
	switch {
	case (r.Webhook == "") == (r.Alertmanager == ""):
		return errors.New("set either webhook or alertmanager")
	case !isURL(r.Webhook + r.Alertmanager):
		return errors.New("its address must begin with http:// or https://")
	case (r.Webhook == "") != (r.SecretFile+r.TemplateFile == ""):
		return errors.New("a webhook needs a secret_file to be signed with, or a template_file, and an alertmanager takes none")
	}
	return nil
}

func (r Rule) check(receivers map[string]bool) error {
	if !(r.MinPercent >= 0 && r.MinPercent <= 100) {
		return errors.New("min_percent must be from 0 to 100")
	}
	if !(r.MinWeight >= 0) || math.IsInf(r.MinWeight, 0) {
		return errors.New("min_weight must be a number of zero or more")
	}
	onPaths := r.MinPaths != 0 || r.MinPercent != 0 || r.MinUnreachable != 0 || r.MinWeight != 0 || r.onDegradations()
	if !onPaths && !r.onForeignRoutes() {
		return errors.New("set min_paths, min_percent, min_weight or min_unreachable; or min_delay or min_loss; or min_foreign_prefixes")
	}
	if r.onForeignRoutes() && (onPaths || len(r.VantagePoint)+len(r.VantagePointLabels)+len(r.Where)+len(r.Neighbours)+len(r.AlertLabels["evidence"]) > 0) {
		return errors.New("a rule with min_foreign_prefixes takes no other threshold, no filter but prefix, as and labels, and no alert label evidence")
	}
	if r.MinDelay < 0 || !(r.MinLoss >= 0 && r.MinLoss <= 100) {
		return errors.New("min_delay must be a time such as 20ms, and min_loss a percentage from 0 to 100")
	}
	if r.onDegradations() && (r.MinUnreachable > 0 || r.MinWeight > 0 || r.AlertLabels["hop"]+r.AlertLabels["degradation"] != "") {
		return errors.New("a rule with min_delay or min_loss takes no min_unreachable or min_weight, and no alert label hop or degradation")
	}
	for _, side := range r.Where {
		if !slices.Contains([]string{"inside", "border", "beyond"}, side) {
			return fmt.Errorf("where: %q is none of inside, border, beyond", side)
		}
	}
	for _, text := range r.Neighbours {
		if _, err := wire.ParseASN(text); err != nil && !slices.Contains([]string{"customer", "peer", "transit"}, text) {
			return fmt.Errorf("neighbours: %q is neither an AS number nor one of customer, peer, transit", text)
		}
	}
	if len(r.Neighbours) > 0 && slices.Contains(r.Where, "inside") {
		return errors.New("an event inside your network is at no neighbour: make that a rule of its own")
	}
	if r.Prefix != "" {
		if _, err := wire.ParsePrefix(r.Prefix); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.AlertLabels)) {
		if !labelName.MatchString(name) || slices.Contains(ownLabels, name) {
			return fmt.Errorf("alert label %q must be letters, digits and _, and none of %s", name, strings.Join(ownLabels, ", "))
		}
	}
	for _, name := range r.Receivers {
		if !receivers[name] {
			return fmt.Errorf("there is no receiver %q", name)
		}
	}
	return nil
}

package ports

import (
	"regexp"
	"slices"
	"strings"
)

// Name is an interface's name in parts, in lower case: "Gi0/1.100" is of the kind "gi", with the number "0/1" and the unit "100".
// A name without digits is all number.
type Name struct{ kind, Number, unit string }

// kindOf matches a name's kind, which may begin with a speed, as in "100GE1/0/1".
var kindOf = regexp.MustCompile(`^(?:\d+ge|\D*)`)

var joints = strings.NewReplacer(" ", "", "-", "", "_", "")

// ParseName splits a name.
func ParseName(text string) (n Name) {
	text = strings.ToLower(text)
	if kind := kindOf.FindString(text); kind != text {
		n.kind, text = joints.Replace(kind), text[len(kind):]
	}
	n.Number, n.unit, _ = strings.Cut(text, ".")
	return n
}

// spellings lists the kinds that makers write in ways of which neither begins the other, and those that could be taken for them.
var spellings = [][]string{
	{"ethernet", "eth", "et"},
	{"fastethernet", "fa", "fe"},
	{"gigabitethernet", "gigethernet", "gi", "ge"},
	{"twogigabitethernet", "twogige", "two"},
	{"fivegigabitethernet", "fivegige"},
	{"tengigabitethernet", "tengigethernet", "tengige", "te", "xgigabitethernet", "xge", "10ge"},
	{"twentyfivegigabitethernet", "twentyfivegigethernet", "twentyfivegige", "twe", "tf", "wge", "25ge"},
	{"fortygigabitethernet", "fortygigethernet", "fortygige", "fo", "fge", "40ge"},
	{"fiftygigabitethernet", "fiftygigethernet", "fiftygige", "50ge"},
	{"hundredgigabitethernet", "hundredgigethernet", "hundredgige", "hu", "hge", "100ge"},
	{"twohundredgigabitethernet", "twohundredgige", "th", "200ge"},
	{"fourhundredgigabitethernet", "fourhundredgige", "fh", "fhge", "400ge"},
	{"eighthundredgigabitethernet", "eighthundredgige", "eh", "800ge"},
	{"bundleether", "be"},
	{"bundlepos", "bp"},
	{"ethtrunk"},
	{"bridgeaggregation", "bagg"},
	{"routeaggregation", "ragg"},
	{"mgigabitethernet", "mge"},
	{"tunnel", "tu"},
	{"tunnelip", "ti"},
	{"tunnelte", "tt"},
	{"pwether", "pe"},
	{"vlaninterface", "vlanif", "vlan", "vl"},
	{"virtualaccess", "vi"},
	{"virtualtemplate", "vt"},
}

// listedAs has each spelling's place in spellings.
var listedAs = func() map[string]int {
	places := map[string]int{}
	for i, ways := range spellings {
		for _, way := range ways {
			places[way] = i
		}
	}
	return places
}()

// sameKind lets a kind that is not listed be any that it begins, since routers take two letters or more for the whole.
func sameKind(a, b string) bool {
	i, aListed := listedAs[a]
	j, bListed := listedAs[b]
	switch {
	case aListed && bListed:
		return i == j
	case bListed:
		return sameKind(b, a)
	}
	ways := []string{a}
	if aListed {
		ways = spellings[i]
	}
	return a == b || slices.ContainsFunc(ways, func(way string) bool {
		return min(len(way), len(b)) >= 2 && (strings.HasPrefix(way, b) || !aListed && strings.HasPrefix(b, way))
	})
}

// Covers reports whether news of one interface concerns the other, however each is spelt. An interface takes its units with it.
func (n Name) Covers(o Name) bool {
	return n.Number == o.Number && sameKind(n.kind, o.kind) && (n.unit == o.unit || n.unit == "" || o.unit == "")
}

// tunnelKinds are the ways in which makers and Linux name the interface of a tunnel.
var tunnelKinds = []string{"tunnel", "tu", "tun", "tunl", "tunnelip", "ti", "tunnelte", "tt", "lsp", "gr", "gre", "ip", "ipip", "sit", "st", "vxlan", "wg"}

// Tunnel reports whether the interface is a tunnel's, so that its link may cross other routers.
func (n Name) Tunnel() bool {
	if n.kind == "" { // such as lsp-to-ams
		n.kind, _, _ = strings.Cut(n.Number, "-")
	}
	return slices.Contains(tunnelKinds, n.kind) || strings.HasPrefix(n.kind, "lsp") || strings.HasPrefix(n.kind, "tun")
}

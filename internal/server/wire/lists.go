package wire

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/target"
)

// Every server holds every label in memory.
const (
	maxLabels     = 64
	maxLabelValue = 1024
)

// ParseDest reads a destination: an address, or a prefix that one is to stand for.
func ParseDest(s string) (target.Row, error) {
	if prefix, err := netip.ParsePrefix(s); err == nil {
		return target.NewRow(prefix)
	}
	addr, err := ParseAddr(s)
	return target.BareRow(addr), err
}

// LabelName gives the one spelling of a column's or label's name: in lower case, with "_" between words.
func LabelName(name string) string { return target.LabelName(name) }

// HasLabels reports whether labels holds all the wanted ones, however their names are spelt and in any case.
// An empty value asks for the label to be absent, and an empty name for the value under any name but that of the weight.
func HasLabels(labels, wanted map[string]string) bool {
	for name, value := range wanted {
		if !strings.EqualFold(labelValue(labels, name), value) && (name != "" || !hasValue(labels, value)) {
			return false
		}
	}
	return true
}

func hasValue(labels map[string]string, wanted string) bool {
	for name, value := range labels {
		if name != target.WeightLabel && strings.EqualFold(value, wanted) {
			return true
		}
	}
	return false
}

func labelValue(labels map[string]string, name string) string {
	if value, found := labels[name]; found || len(labels) == 0 {
		return value
	}
	name = LabelName(name)
	if value, found := labels[name]; found {
		return value
	}
	for other, value := range labels { // The API stores names as they are given.
		if len(other) == len(name) && LabelName(other) == name {
			return value
		}
	}
	return ""
}

// CheckLabels refuses labels that are too many or too long.
func CheckLabels(labels map[string]string) error {
	if len(labels) > maxLabels {
		return fmt.Errorf("there may be %d labels at most, not %d", maxLabels, len(labels))
	}
	for name, value := range labels {
		if len(name) > maxName || len(value) > maxLabelValue {
			return fmt.Errorf("label %.40q: a name may be %d bytes long, and a value %d", name, maxName, maxLabelValue)
		}
	}
	return nil
}

// CheckNames refuses names of the inventory that are too long.
func CheckNames(names ...string) error {
	if slices.ContainsFunc(names, func(name string) bool { return len(name) > maxName }) {
		return fmt.Errorf("a router, interface or site may have a name of %d bytes at most", maxName)
	}
	return nil
}

// ParseASN reads 64500 or AS64500.
func ParseASN(text string) (route.ASN, error) {
	n, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(text), "AS"), 10, 32)
	if err != nil || n == 0 {
		return 0, fmt.Errorf("%.80q is not an AS number", text)
	}
	return route.ASN(n), nil
}

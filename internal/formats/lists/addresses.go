package lists

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// parsePrefix takes an address as a prefix of full length. It keeps host bits.
func parsePrefix(cell string) (netip.Prefix, error) {
	if cell == "" {
		return netip.Prefix{}, errors.New("the row has no IP address or prefix")
	}
	if !strings.Contains(cell, "/") {
		if ip, err := netip.ParseAddr(cell); err == nil {
			return netip.PrefixFrom(ip, ip.BitLen()), nil
		}
	} else if prefix, err := netip.ParsePrefix(cell); err == nil {
		return prefix, nil
	}
	return netip.Prefix{}, fmt.Errorf("%.80q is not an IP address or a prefix such as 192.0.2.0/24", cell)
}

func isPrefix(cell string) bool {
	_, err := parsePrefix(cell)
	return err == nil
}

var (
	// addressInText finds an address, a mask or a shortened prefix, whatever stands around it or between its parts.
	addressInText = regexp.MustCompile(`\d{1,3}(\W{0,2}\.\W{0,2}\d{1,3}){3}|\d\.\w+(\.\w+)*/\d|\d+\.\d+(\.\d+)?\.[*xX]|\b0x[fF]{2}[[:xdigit:]]{6}\b|` +
		`(^|\W)[[:xdigit:]]{1,4}::|(^|\s)::[[:xdigit:]/]|([[:xdigit:]]{1,4}:){7}|[[:xdigit:]]:[[:xdigit:]]+:?/\d`)
	// mistyped matches whole cells that are bad addresses, or host names.
	mistyped = regexp.MustCompile(`^(\d+\.\w+[./]\S*|\d{1,3}/\d+|\d{9,10}|[[:xdigit:]:]*::\S*|([[:xdigit:]]+:){3}\S*|[\w-]+(\.[\w-]+)*\.[A-Za-z]{2,})$`)
	// commasForPoints is an address typed on a keypad whose decimal key is a comma.
	commasForPoints = regexp.MustCompile(`^\d{1,3}(,\d{1,3}){3}\b`)
)

func holdsAddress(text string) bool {
	text = norm.NFKC.String(text)
	return strings.ContainsAny(text, ".:x") && addressInText.MatchString(text)
}

func meantAsAddress(cell string) bool {
	return isPrefix(cell) || holdsAddress(cell) || mistyped.MatchString(cell)
}

// meantAsRow tells a row, which must be read or refused, from a title.
func meantAsRow(cells []string) bool {
	return slices.ContainsFunc(cells, meantAsAddress) || holdsAddress(strings.Join(cells, " ")) || commasForPoints.MatchString(strings.Join(cells, ","))
}

// secondAddress refuses a row that has an address in a column which is not read.
func (r row) secondAddress(holds func(cell string) bool, read ...int) error {
	for i, cell := range r.cells {
		if i != r.key && !slices.Contains(read, i) && holds(cell) {
			return fmt.Errorf("%.80q is a second address or a mask: write one address or prefix on each line, and any other in a # comment", cell)
		}
	}
	return nil
}

var (
	// extentName matches the columns that say how far a range goes.
	extentName = regexp.MustCompile(`mask|(^|_)(len|length|prefixlen|prefixlength|pfxlen|plen|pfx|bits|cidr|prefix|subnet|slash|end_ip|last_ip|ip_end|ip_to)($|_)|^(end|to|last)$`)
	// lengthName matches those of them that can only be the length of the row's own prefix.
	lengthName = regexp.MustCompile(`^(ip(v?[46])?_)?((net_?|subnet_?)?mask|(mask|prefix|pfx|subnet|cidr)_?(len|length|bits)|plen)$`)
	// addressWords matches the names that speak of nothing but addresses, unlike "length_km".
	addressWords = regexp.MustCompile(`^(_|ip|bgp|route|v?[46]|dst|src|dest(ination)?|source|addr(ess)?|net(work)?|subnet|mask|prefix|pfx|cidr|slash|p?len(gth)?|bits|size|end|last|to)+$`)
	// lengthInName finds the words for a prefix's length in a longer name, and boundInName those that make a limit of it.
	lengthInName = regexp.MustCompile(`(^|_)((net|subnet)?mask|(mask|prefix|pfx|subnet|cidr)_?(len|length|bits|size)|plen|cidr)($|_)`)
	boundInName  = regexp.MustCompile(`(^|_)(max|min)(imum)?($|_)`)
	// countName matches the columns whose numbers are known to be something else.
	countName = regexp.MustCompile(`(^|_)(id|no|nr|row|index|ticket|case|ref|as|asn|port|vlan|year|date|weight|priority|customer)($|_)`)
	// extent matches what may follow an address to make a range of it.
	extent = regexp.MustCompile(`^(?i:[/\\]|[-‐–—~]|\.+|…|to|through|thru)\s*[.:]?\d`)
	// number matches a cell that begins with a whole number, and is not a date or a time.
	number = regexp.MustCompile(`^(\d+)([.,]0+)?($|[\s,;|]|\D+$)`)
)

// lengthColumn returns the column that is headed as a mask or a prefix length, or -1.
func (r row) lengthColumn() int {
	for i, name := range r.header {
		if !absent(r.cell(i)) && lengthName.MatchString(name) { // each IP version may have its own
			return i
		}
	}
	i := r.column("cidr", "prefix")
	if _, err := parseWhole(strings.TrimPrefix(r.cell(i), "/")); err != nil {
		return -1
	}
	return i
}

// describesAddress reports whether a column is named for the row's address, unlike "path_length" and "max_prefix_length".
func (r row) describesAddress(i int) bool {
	name := r.name(i)
	return addressWords.MatchString(name) || addressWords.MatchString(strings.TrimPrefix(name, r.name(r.key))) ||
		lengthInName.MatchString(name) && !boundInName.MatchString(name)
}

// lengthUnread refuses a row that may give a length in a column that is not read. Any that is named for something else is passed over.
func (r row) lengthUnread(read int) error {
	r.cells = slices.Clone(r.cells)
	for i := range r.cells {
		if name := r.name(i); i == read || i != r.key && name != "" && !r.describesAddress(i) {
			r.cells[i] = ""
		}
	}
	_, err := r.onlyPrefix(false)
	return err
}

// onlyPrefix reads the row's address or prefix. It refuses a row that may give the rest of a range in other cells.
// If wary, it does so even when the header calls those cells something else.
func (r row) onlyPrefix(wary bool) (netip.Prefix, error) {
	prefix, err := parsePrefix(r.cell(r.key))
	if err != nil || len(r.cells) == 1 || strings.Contains(r.cell(r.key), "/") && !extent.MatchString(r.rest()) {
		return prefix, err
	}
	if (wary || r.name(r.key+1) == "" || r.separator == ' ') && extent.MatchString(r.rest()) {
		return prefix, fmt.Errorf("%.80q may be the rest of a range: write it as one prefix, such as 192.0.2.0/24", r.rest())
	}
	for i, cell := range r.cells {
		if i != r.key && r.mayBeLength(i, prefix.Addr(), wary) {
			return prefix, fmt.Errorf("%.80q may be a prefix length: join it on with a slash, or write %s", cell, prefix)
		}
	}
	return prefix, nil
}

// rest is the text after the address.
func (r row) rest() string { return strings.TrimSpace(strings.Join(r.cells[r.key+1:], " ")) }

func (r row) mayBeLength(i int, ip netip.Addr, wary bool) bool {
	digits, slashed := strings.CutPrefix(r.cell(i), "/")
	m := number.FindStringSubmatch(strings.TrimSpace(digits))
	if m == nil || m[3] != "" && !wary {
		return false
	}
	n, _ := strconv.ParseUint(m[1], 10, 64)
	switch name := r.name(i); {
	case n == uint64(ip.BitLen()) && (slashed || extentName.MatchString(name)):
		return false
	case slashed || extentName.MatchString(name):
		return true
	case name != "" && (!wary || countName.MatchString(name) && addressKey.named(r.header) >= 0): // otherwise the header may be a title
		return false
	case i == r.key+1:
		return n <= uint64(ip.BitLen()) || wary && n < 256 || wary && startsBlock(ip, n)
	}
	return wary && i > r.key && startsBlock(ip, n) || wary && n >= 8 && n < uint64(ip.BitLen()) && startsPrefix(ip, int(n))
}

func startsPrefix(ip netip.Addr, length int) bool {
	return netip.PrefixFrom(ip, length).Masked().Addr() == ip
}

// startsBlock reports whether ip can be the first of so many addresses, as the registries' tables give them.
func startsBlock(ip netip.Addr, addresses uint64) bool {
	return addresses >= 4 && addresses%4 == 0 && startsPrefix(ip, ip.BitLen()-min(bits.TrailingZeros64(addresses), 8))
}

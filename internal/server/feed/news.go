package feed

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/heard"
)

// Routers keep to no one layout of syslog header, so a message is searched for names rather than parsed.
// The router's name is among the first headerWords words, even behind a relay's header. A message gives mostHops hints at most.
const headerWords, mostHops = 24, 64

// linkState matches, in lower case, the start of the news that a link or an adjacency has come or gone.
var linkState = regexp.MustCompile(strings.Join([]string{
	// The event's name, which is nearly always a thing and what became of it.
	`updown|link-\d-changed|adjacency|rpd_isis_adj|bfd\S*(down|_up|state_?change|stachg)|backwardtrans|bgp\w*established|lacpd_timeout`,
	`(link|if_|intf|port_|nbr|neighbou?r|peer|adj)[_-]?(up\b|down([^a-z]|$|trap|notif|event)|state(\b|_?ch)|chg|change)`,
	// Or a sentence that says as much.
	`[\s"':](link|interface|port|carrier|neighbou?r|nbr|peer|session to):?\s(.*\W)?(down|up|established)\b`,
	`(lost|gained) carrier`,
	// BFD speaks of little else, and each maker words it differently.
	`(^|[^a-z])bfd\S*\s(.*[^a-z])?(admin_?)?(down|up)([^a-z]|$)`,
}, "|"))

// typed matches what comes before a logged command, which may name anything and is no news.
var typed = regexp.MustCompile(`(command|cmd)\s?[:='"]|[\s"':=#](show|display)\s`)

// hopsIn returns the hops that a message in lower case gives reason to probe. It notes in said who speaks, and of what.
func (inv *inventory) hopsIn(sender netip.Addr, message string, said *heard.Message) (hops []route.Addr, o outcome) {
	news := linkState.FindStringIndex(message)
	if news == nil || typed.MatchString(message[:news[0]+1]) {
		return nil, ignored
	}
	// A relay keeps the router's name in the message, and a router that speaks for itself may leave it out.
	header := words(message[:news[0]])
	r := inv.routerAmong(header[:min(len(header), headerWords)])
	if r == nil {
		r = inv.byAddress[route.AddrOf(sender)]
	}
	if r == nil {
		return nil, unmatched
	}
	own := r.interfacesAmong(words(message))
	for _, word := range words(message[news[0]:]) {
		// A slash or a dash may join the two ends of a session.
		for part := range strings.FieldsFuncSeq(word, func(c rune) bool { return c == '/' || c == '-' }) {
			if addr, found := addressIn(part); found && inv.byAddress[addr] == r {
				own = append(own, addr)
			} else if found {
				hops = append(hops, addr)
			}
		}
	}
	about := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(own, hops)), route.Addr.Compare))
	said.From, said.About = r.addr, about[:min(len(about), mostHops)]
	for _, addr := range own {
		hops = append(append(hops, addr), ports.FarEnds(addr)...)
	}
	if len(hops) == 0 {
		return nil, unmatched
	}
	slices.SortFunc(hops, route.Addr.Compare)
	hops = slices.Compact(hops)
	return hops[:min(len(hops), mostHops)], used
}

func words(text string) []string {
	all := strings.FieldsFunc(text, func(c rune) bool { return c <= ' ' || strings.ContainsRune(`,;()[]{}<>"'=|`, c) })
	for i, word := range all {
		if all[i] = strings.TrimRight(word, ".:"); strings.Contains(word[len(all[i]):], "::") {
			all[i] += "::"
		}
	}
	return all
}

// readings returns what a word may stand for, the longest first. A colon may be part of a name or an address,
// follow a key, or come before a port or an address.
func readings(word string) []string {
	before, after, found := strings.Cut(word, ":")
	if !found {
		return []string{word}
	}
	second, _, _ := strings.Cut(after, ":")
	return []string{word, after, word[:strings.LastIndex(word, ":")], before, second}
}

// addressIn finds an address that paths can show. Junos follows a neighbour's with a plus and its port.
func addressIn(word string) (route.Addr, bool) {
	if end := strings.IndexAny(word, "+%"); end >= 0 {
		word = word[:end]
	}
	for _, text := range readings(word) {
		if addr, err := netip.ParseAddr(text); err == nil {
			return route.AddrOf(addr), addr.IsGlobalUnicast()
		}
	}
	return route.Silent, false
}

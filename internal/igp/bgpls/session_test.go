package bgpls

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"changewatch.dev/changewatch/internal/igp"
)

// recording is what gobgpd 4.12 sent. testdata/make.py says what it was told.
type recording struct {
	open, keepalive, endOfRIB []byte
	table, withdrawals        [][]byte
}

func recorded(t testing.TB) (r recording) {
	data, err := os.ReadFile("testdata/gobgpd.bin")
	if err != nil {
		t.Fatal(err)
	}
	var all [][]byte
	for len(data) > 0 {
		n := binary.BigEndian.Uint16(data[16:])
		all, data = append(all, data[:n]), data[n:]
	}
	end := slices.IndexFunc(all, func(m []byte) bool { return m[18] == bgp.BGP_MSG_UPDATE && len(m) < 32 })
	return recording{all[0], all[1], all[end], all[2:end], all[end+1:]}
}

const (
	whole       = "r1-r2 r1-r3 r2-r3 r3-r4"
	withoutLink = "r1-r3 r2-r3 r3-r4"
)

// speaker is the other end of a session.
type speaker struct {
	recording
	conn  net.Conn
	ended chan error

	mu sync.Mutex
	// offers has each that differs from the one before.
	offers  []string
	refused bool
	silence time.Duration
}

func speak(t *testing.T, test func(*testing.T, *speaker)) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		s := &speaker{recording: recorded(t), conn: theirs, ended: make(chan error, 1)}
		go func() {
			s.ended <- Serve(t.Context(), ours, Listener{Offer: s.take, Updated: func(bool) {}, LeftOut: func(error) {}})
			_ = ours.Close()
		}()
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		defer theirs.Close()
		test(t, s)
	})
}

func (s *speaker) take(_ context.Context, t Offer, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silence = t.Silence; s.refused || err != nil {
		return errors.New("not taken")
	}
	names := map[string]string{}
	for _, r := range t.Routers {
		names[r.ID] = r.Name
	}
	var links []string
	for _, l := range t.Links {
		links = append(links, names[l.A.Router]+"-"+names[l.B.Router])
	}
	s.offers = slices.Compact(append(s.offers, fmt.Sprint(strings.Join(links, " "), map[igp.Witness]string{igp.FirstTable: ", first"}[t.By])))
	return nil
}

func (s *speaker) send(messages ...[]byte) { _, _ = s.conn.Write(slices.Concat(messages...)) }

func (s *speaker) hasOffered(t *testing.T, after time.Duration, want ...string) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.offers, want) {
		t.Errorf("it has offered %q, want %q", s.offers, want)
	}
}

func TestARealSpeakersTableIsOfferedOnceItIsWhole(t *testing.T) {
	speak(t, func(t *testing.T, s *speaker) {
		s.send(s.open, s.keepalive)
		for _, m := range s.table {
			s.send(m)
			s.hasOffered(t, 2*time.Second)
		}
		s.send(s.endOfRIB)
		s.hasOffered(t, time.Second, whole+", first")
		s.send(s.withdrawals...)
		s.hasOffered(t, 2*time.Second, whole+", first", withoutLink)
		_ = s.conn.Close()
		s.hasOffered(t, time.Minute, whole+", first", withoutLink)
	})
}

func TestATableIsTheFirstUntilOneIsTaken(t *testing.T) {
	speak(t, func(t *testing.T, s *speaker) {
		refuse := func(on bool) { s.mu.Lock(); s.refused = on; s.mu.Unlock() }
		refuse(true)
		s.send(append([][]byte{s.open}, s.table...)...) // with no End-of-RIB
		s.hasOffered(t, 2*wholeAfter)
		refuse(false)
		s.hasOffered(t, 2*time.Second, whole+", first")
		s.hasOffered(t, OfferEvery, whole+", first", whole)
		refuse(true)
		s.send(s.withdrawals...)
		s.hasOffered(t, 2*time.Second, whole+", first", whole)
		refuse(false)
		s.hasOffered(t, 2*time.Second, whole+", first", whole, withoutLink+", first")
	})
}

func TestASpeakerThatIsSilentOrMalformedLosesItsSession(t *testing.T) {
	r := recorded(t)
	cut := slices.Clone(r.table[0][:len(r.table[0])-3])
	binary.BigEndian.PutUint16(cut[16:], uint16(len(cut)))
	noHold := slices.Clone(r.open)
	noHold[22], noHold[23] = 0, 0
	for want, messages := range map[string][][]byte{
		"timeout": {r.open, r.keepalive}, "header": {[]byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n")}, "no OPEN": {r.keepalive},
		"UPDATE": {r.open, slices.Concat(r.table...), r.endOfRIB, cut}, "hold time": {noHold},
	} {
		speak(t, func(t *testing.T, s *speaker) {
			s.send(messages...)
			if err := <-s.ended; !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %q", err, want)
			}
			s.hasOffered(t, time.Minute)
		})
	}
}

func TestAnEndlessTableIsRefused(t *testing.T) {
	r, all := recorded(t), table{}
	for _, m := range r.table {
		body := slices.Clone(m[bgp.BGP_HEADER_LENGTH:])
		at := strings.Index(string(body), "\x02\x03\x00\x06") + 4 // a system ID
		for i := uint32(0); i <= mostEntries; i++ {
			binary.BigEndian.PutUint32(body[at:], i)
			if used, _, err := all.apply(body); errors.Is(err, igp.ErrTooLarge) {
				return
			} else if !used {
				break
			}
		}
	}
	t.Errorf("it has %d entries", len(all))
}

func FuzzUpdate(f *testing.F) {
	r := recorded(f)
	for _, m := range slices.Concat(r.table, r.withdrawals) {
		f.Add(m[bgp.BGP_HEADER_LENGTH:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		all := table{}
		for _, m := range r.table {
			_, _, _ = all.apply(m[bgp.BGP_HEADER_LENGTH:])
		}
		before := len(all)
		if used, _, _ := all.apply(body); !used && len(all) != before {
			t.Error("it changed the table, and does not say so")
		}
		_, _ = all.topology(func(error) {})
	})
}

func FuzzSession(f *testing.F) {
	r := recorded(f)
	f.Add(slices.Concat(r.open, r.keepalive, r.table[0], r.endOfRIB))
	f.Fuzz(func(t *testing.T, data []byte) {
		speak(t, func(t *testing.T, s *speaker) {
			if s.send(data); <-s.ended == nil {
				t.Error("it ended with no cause")
			}
		})
	})
}

func tlv(kind bgp.LsTLVType, values ...[]byte) []byte {
	value := slices.Concat(values...)
	return slices.Concat(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(kind)), uint16(len(value))), value)
}

// announcement is the body of an UPDATE with one direction of a link between two systems, and no attribute if its metric is zero.
func announcement(protocol bgp.LsProtocolID, from, to, metric byte, more ...[]byte) []byte {
	end := func(kind bgp.LsTLVType, n byte) []byte {
		return tlv(kind, tlv(bgp.LS_TLV_IGP_ROUTER_ID, []byte{9, 0, 0, 0, 0, n}))
	}
	link := tlv(bgp.LsTLVType(bgp.LS_NLRI_TYPE_LINK), []byte{byte(protocol), 8: 0}, end(bgp.LS_TLV_LOCAL_NODE_DESC, from), end(bgp.LS_TLV_REMOTE_NODE_DESC, to), slices.Concat(more...))
	const long = 0x9000 // an attribute's flags
	all := tlv(long|bgp.LsTLVType(bgp.BGP_ATTR_TYPE_MP_REACH_NLRI), []byte{0x40, 0x04, bgp.SAFI_LS, 0, 0}, link)
	if metric > 0 {
		all = append(all, tlv(long|bgp.LsTLVType(bgp.BGP_ATTR_TYPE_LS), tlv(bgp.LS_TLV_IGP_METRIC, []byte{0, 0, metric}))...)
	}
	return tlv(0, all)
}

func TestWhatIsNotUnderstoodCostsOnlyItself(t *testing.T) {
	const isis = bgp.LS_PROTOCOL_ISIS_L2
	linkLocal, six := tlv(bgp.LS_TLV_IPV6_INTERFACE_ADDR, []byte{0xfe, 0x80, 15: 1}), tlv(bgp.LS_TLV_MULTI_TOPO_ID, []byte{0, topology6})
	all := table{}
	for _, body := range [][]byte{
		announcement(isis, 1, 2, 10), announcement(isis, 2, 1, 20), announcement(isis, 1, 2, 30, linkLocal, six), announcement(isis, 2, 1, 40, six),
		announcement(isis, 1, 2, 0), // its attribute was dropped on the way
		announcement(isis, 2, 3, 0), announcement(bgp.LS_PROTOCOL_BGP, 2, 4, 0, linkLocal), announcement(isis, 2, 5, 10, []byte{1}),
	} {
		if _, _, err := all.apply(body); err != nil {
			t.Fatal(err)
		}
	}
	var leftOut []error
	got, err := all.topology(func(why error) { leftOut = append(leftOut, why) })
	want := []igp.Lane{{Area: igp.Level2, Metrics: [2]uint32{10, 20}}, {Area: igp.Level2, Six: true, Metrics: [2]uint32{30, 40}}}
	if err != nil || len(got.Links) != 1 || !slices.Equal(got.Links[0].Lanes, want) || len(leftOut) != 2 {
		t.Errorf("it has %v, without %v: %v", got.Links, leftOut, err)
	}
}

func TestAnOpenMayHaveLongLengthsAndCapabilitiesThatAreNotUsed(t *testing.T) {
	head, capabilities := []byte{4, 0xfb, 0xf4, 0, 90, 192, 0, 2, 1}, []byte{75, 3, 'F', 'R', 'R', 1, 4, 0x40, 0x04, 0, bgp.SAFI_LS}
	for _, lengths := range [][]byte{{13, 2, 11}, {255, 255, 0, 14, 2, 0, 11}} {
		if o, ok := readOpening(slices.Concat(head, lengths, capabilities)); !ok || !o.linkState || o.hold != 90 || o.as != 64500 {
			t.Errorf("with %v it reads %+v", lengths, o)
		}
	}
}

func TestAnOfferSaysHowLongItsSpeakerHasBeenSilent(t *testing.T) {
	speak(t, func(t *testing.T, s *speaker) {
		s.send(s.open, slices.Concat(s.table...), s.endOfRIB)
		s.hasOffered(t, 22*time.Second, whole+", first", whole)
		if s.silence < 20*time.Second {
			t.Errorf("after 22 s it says %s", s.silence)
		}
		s.send(s.keepalive)
		if s.hasOffered(t, time.Second, whole+", first", whole); s.silence > time.Second {
			t.Errorf("after a keepalive it says %s", s.silence)
		}
	})
}

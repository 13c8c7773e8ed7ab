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
}

func speak(t *testing.T, test func(*testing.T, *speaker)) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		s := &speaker{recording: recorded(t), conn: theirs, ended: make(chan error, 1)}
		go func() {
			s.ended <- Serve(t.Context(), ours, Listener{Offer: s.take, Updated: func(bool) {}})
			_ = ours.Close()
		}()
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		defer theirs.Close()
		test(t, s)
	})
}

func (s *speaker) take(_ context.Context, t igp.Topology, by igp.Witness, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refused || err != nil {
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
	s.offers = slices.Compact(append(s.offers, fmt.Sprint(strings.Join(links, " "), map[igp.Witness]string{igp.FirstTable: ", first"}[by])))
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
		_, _ = all.topology()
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

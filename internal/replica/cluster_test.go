package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/store/kv"
)

// patience bounds every wait, so that a hang fails. It is no measure of speed.
const patience = 90 * time.Second

// list is a machine that keeps its entries' first words in order, and the whole entries as rows.
type list struct {
	words []string
	rows  kv.Reader
	// applying is held to keep entries from being applied.
	applying *sync.RWMutex
	// stray is written with the next entry, as by a bug that makes replicas differ.
	stray atomic.Pointer[string]
}

func (l *list) Load(rows kv.Reader) error {
	saved, err := rows.Get([]byte("checkpoint"))
	l.words, l.rows = strings.Fields(string(saved)), rows
	return err
}

func (l *list) Apply(entry []byte, rows kv.Writer) (any, error) {
	l.applying.RLock()
	defer l.applying.RUnlock()
	word, _, _ := strings.Cut(string(entry[:min(len(entry), 100)]), " ")
	l.words = append(l.words, word)
	rows.Set([]byte("entry "+word), entry)
	if stray := l.stray.Swap(nil); stray != nil {
		rows.Set([]byte("stray"), []byte(*stray))
	}
	return len(l.words), nil
}

func (l *list) Checkpoint() func(kv.Writer) error {
	words := slices.Clip(l.words)
	return func(rows kv.Writer) error {
		rows.Set([]byte("checkpoint"), []byte(strings.Join(words, " ")))
		return nil
	}
}

type server struct {
	*replica.Node
	lists []*list
}

// cluster runs servers in this process, on loopback. Their ports stay bound while they are down.
type cluster struct {
	t        testing.TB
	shards   int
	replicas int
	version  int // the latest that servers follow as they start, unless it is zero
	limits   core.Limits
	peers    map[string]string
	disks    map[string]vfs.FS
	dir      string
	handlers map[string]*atomic.Pointer[http.Handler]
	applying sync.RWMutex
	// severed says which server's requests to which are lost without a word.
	severed atomic.Pointer[func(from, to string) bool]

	mu    sync.Mutex
	up    map[string]*server
	acked map[replica.GroupID][]string
	words atomic.Int64
	turns [32]sync.Mutex // so that each group's entries are acknowledged in log order
}

func newCluster(t testing.TB, shards int, names ...string) *cluster {
	c := &cluster{
		t: t, shards: shards, dir: "data", peers: map[string]string{}, disks: map[string]vfs.FS{}, up: map[string]*server{},
		handlers: map[string]*atomic.Pointer[http.Handler]{}, acked: map[replica.GroupID][]string{},
		limits: core.Limits{CheckpointBytes: 2000, CheckpointTicks: 10, KeepTicks: 2, CacheBytes: 1000, MessageBytes: 1 << 20},
	}
	for _, name := range names {
		c.listen(name)
	}
	t.Cleanup(func() {
		for _, s := range c.servers() {
			go func() { _ = s.Close() }() // all at once, as none will be left to take over
		}
		for _, s := range c.servers() {
			_ = s.Close() // some tests break the disk
		}
	})
	return c
}

func cleartext() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
}

func (c *cluster) listen(name string) {
	listener, err := (&net.ListenConfig{}).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	c.must(err)
	handler := &atomic.Pointer[http.Handler]{}
	web := &http.Server{Protocols: cleartext(), HTTP2: replica.HTTP2(), ReadHeaderTimeout: patience}
	web.Protocols.SetHTTP1(true)
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = severable{r.Body, r.Context(), func() bool {
			severed := c.severed.Load()
			return severed != nil && *severed != nil && (*severed)(r.Header.Get(replica.FromHeader), name)
		}}
		if h := handler.Load(); h != nil {
			(*h).ServeHTTP(w, r)
		} else {
			http.Error(w, "down", http.StatusServiceUnavailable)
		}
	})
	go func() { _ = web.Serve(listener) }()
	c.t.Cleanup(func() { _ = web.Close() })
	c.peers[name], c.handlers[name], c.disks[name] = "http://"+listener.Addr().String(), handler, vfs.NewCrashableMem()
}

func (c *cluster) cut(severed func(from, to string) bool) { c.severed.Store(&severed) }

// severable is a request's body that brings nothing while its link is cut.
type severable struct {
	io.ReadCloser
	ctx context.Context
	cut func() bool
}

func (s severable) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	for s.cut() && s.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if s.ctx.Err() != nil { // the sender gave up, and nothing may slip through the cut
		return 0, s.ctx.Err()
	}
	return n, err
}

func (c *cluster) config(name string) replica.Config {
	return replica.Config{
		Dir: c.dir + "/" + name, Name: name, Peers: maps.Clone(c.peers), Shards: c.shards, Replicas: c.replicas,
		FS: c.disks[name], Limits: c.limits, LatestVersion: c.version, Log: slog.New(slog.DiscardHandler),
		Client: &http.Client{Transport: &http.Transport{Protocols: cleartext(), HTTP2: replica.HTTP2()}},
	}
}

func (c *cluster) open(name string) (*server, error) {
	s, cfg := &server{}, c.config(name)
	cfg.Machine = func(*replica.Group) (kv.Machine, replica.Observer) {
		s.lists = append(s.lists, &list{applying: &c.applying})
		return s.lists[len(s.lists)-1], nil
	}
	var err error
	s.Node, err = replica.Open(cfg)
	return s, err
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		s, err := c.open(name)
		c.must(err)
		c.handlers[name].Store(new(s.Handler()))
		c.mu.Lock()
		c.up[name] = s
		c.mu.Unlock()
	}
}

func (c *cluster) stop(name string) error {
	err := c.servers()[name].Close()
	c.handlers[name].Store(nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.up, name)
	return err
}

// copyDisk returns what a server's disk would hold if the power failed now.
func (c *cluster) copyDisk(name string) vfs.FS {
	return c.disks[name].(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (c *cluster) servers() map[string]*server {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.up)
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, s := range c.servers() {
				c.t.Logf("%v %+v", s.Err(), s.Status())
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// settle waits until the running servers are ready, and have the groups where they should be.
func (c *cluster) settle() {
	c.t.Helper()
	c.await("the cluster settles", func() bool {
		for _, s := range c.servers() {
			if status := s.Status(); !status.Ready || status.Moving > 0 || len(status.Servers) != len(c.servers()) {
				return false
			}
		}
		return true
	})
}

// try proposes one entry at the group's leader, and reports whether it was acknowledged.
func (c *cluster) try(id replica.GroupID, padding string) bool {
	c.turns[id].Lock()
	defer c.turns[id].Unlock()
	word := fmt.Sprint("w", c.words.Add(1))
	for _, s := range c.servers() {
		p, err := s.Group(id).Propose(s.Group(id).Term(), []byte(word+" "+padding), nil)
		if err != nil {
			continue
		}
		if _, err := p.Wait(c.t.Context()); err != nil {
			return false
		}
		c.mu.Lock()
		c.acked[id] = append(c.acked[id], word)
		c.mu.Unlock()
		return true
	}
	return false
}

func (c *cluster) write(each int) {
	c.t.Helper()
	for id := range replica.GroupID(c.shards + 1) {
		for range each {
			c.await("an entry commits", func() bool { return c.try(id, "") })
		}
	}
}

// load writes to every group until the function it returns is called.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	for id := range replica.GroupID(c.shards + 1) {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				c.try(id, "")
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// check reads every copy of every group, and wants each acknowledged entry, once and in order.
func (c *cluster) check() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	for id, acked := range c.acked {
		copies := 0
		for name, s := range c.servers() {
			err := s.Group(id).Read(ctx)
			if errors.Is(err, replica.ErrNotHosted) {
				continue
			}
			c.must(err)
			copies++
			s.Group(id).RLock()
			got := slices.DeleteFunc(slices.Clone(s.lists[id].words), func(w string) bool { return !slices.Contains(acked, w) })
			row, err := s.lists[id].rows.Get([]byte("entry " + acked[0]))
			s.Group(id).RUnlock()
			if !slices.Equal(got, acked) || row == nil {
				c.t.Fatalf("%v at %s has %v and row %q (%v), but %v were acknowledged", id, name, got, row, err, acked)
			}
		}
		if copies == 0 {
			c.t.Fatalf("no server holds %v", id)
		}
	}
}

// change applies a change of servers at whichever leads the catalog.
func (c *cluster) change(do func(*replica.Node) error) {
	c.t.Helper()
	c.await("the change is accepted", func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.servers())), func(s *server) bool { return do(s.Node) == nil })
	})
}

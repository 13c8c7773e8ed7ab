package replica_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
)

// files are the contents of server a's data directory, by name.
type files map[string][]byte

func (c *cluster) files() files {
	fs, dir, all := c.disks["a"], c.config("a").Dir, files{}
	names, err := fs.List(dir)
	c.must(err)
	for _, file := range slices.DeleteFunc(names, func(file string) bool { return file == "staging" }) {
		f, err := fs.Open(fs.PathJoin(dir, file))
		c.must(err)
		all[file], err = io.ReadAll(f)
		c.must(errors.Join(err, f.Close()))
	}
	return all
}

// put gives it a new disk that holds just these files.
func (c *cluster) put(all files) {
	fs, dir := vfs.NewMem(), c.config("a").Dir
	c.must(fs.MkdirAll(dir, 0o750))
	for file, data := range all {
		f, err := fs.Create(fs.PathJoin(dir, file), vfs.WriteCategoryUnspecified)
		c.must(err)
		_, err = f.Write(bytes.Clone(data))
		c.must(errors.Join(err, f.Close()))
	}
	c.disks["a"] = fs
}

// newest returns the last name that begins or ends with part.
func (f files) newest(part string) string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(f)), func(name string) bool {
		return !strings.HasPrefix(name, part) && !strings.HasSuffix(name, part)
	}))
}

var harms = map[string]func(f files, name string){
	"flipped early": func(f files, name string) { f[name][len(f[name])/5] ^= 16 },
	"flipped late":  func(f files, name string) { f[name][len(f[name])*9/10] ^= 16 },
	"zeroed":        func(f files, name string) { clear(f[name][len(f[name])/2:]) },
	"cut":           func(f files, name string) { f[name] = f[name][:len(f[name])/2] },
	"emptied":       func(f files, name string) { f[name] = nil },
	"missing":       func(f files, name string) { delete(f, name) },
}

// stopWithTables leaves a directory that has tables, and a write-ahead log with entries of its own.
func stopWithTables(c *cluster, powerLoss bool) {
	c.must(c.stop("a"))
	c.start("a")
	c.write(10)
	if powerLoss {
		c.await("the receipts are synced", func() bool {
			running := c.disks["a"]
			defer func() { c.disks["a"] = running }()
			now := c.files()
			c.disks["a"] = c.copyDisk("a")
			return bytes.Equal(c.files()["RECEIPTS"], now["RECEIPTS"])
		})
		after := c.copyDisk("a")
		defer func() { c.disks["a"] = after }()
	}
	c.must(c.stop("a"))
}

func (c *cluster) wantRefusedUntouched(what string, harmed files, cause string) {
	c.put(harmed)
	s, err := c.open("a")
	if err == nil {
		c.t.Errorf("%s: the server started (%v)", what, s.Close())
	} else if !strings.Contains(err.Error(), "is damaged") || !strings.Contains(err.Error(), cause) {
		c.t.Errorf("%s: the server stopped with %v", what, err)
	}
	if !maps.EqualFunc(c.files(), harmed, bytes.Equal) {
		c.t.Errorf("%s: the directory was changed", what)
	}
}

func TestDamageStopsTheServerAndDestroysNothing(t *testing.T) {
	for stop, powerLoss := range map[string]bool{"stopped": false, "power lost": true} {
		t.Run(stop, func(t *testing.T) {
			c := started(t, 1, "a")
			stopWithTables(c, powerLoss)
			good := c.files()
			harmed := func(name, harm string) files {
				all := maps.Clone(good)
				all[name] = bytes.Clone(all[name])
				harms[harm](all, name)
				return all
			}
			for _, name := range []string{good.newest(".log"), good.newest("MANIFEST")} {
				for harm := range harms {
					c.wantRefusedUntouched(name+" "+harm, harmed(name, harm), name)
				}
			}
			c.wantRefusedUntouched("no marker", harmed(good.newest("marker.manifest"), "missing"), "marker")
			for _, harm := range []string{"cut", "missing"} {
				c.wantRefusedUntouched("table "+harm, harmed(good.newest(".sst"), harm), strings.TrimSuffix(good.newest(".sst"), ".sst"))
			}

			// The receipts themselves are only a check.
			for harm := range harms {
				c.put(harmed("RECEIPTS", harm))
				c.start("a")
				c.check()
				c.must(c.stop("a"))
			}
		})
	}
}

func TestADirectoryWithoutReceiptsIsCheckedAsFarAsItCanBe(t *testing.T) {
	c := started(t, 1, "a")
	stopWithTables(c, false)
	for part, harm := range map[string]string{"MANIFEST": "flipped late", ".log": "missing"} {
		good := c.disks["a"]
		all := c.files()
		delete(all, "RECEIPTS")
		harms[harm](all, all.newest(part))
		c.wantRefusedUntouched(part+" "+harm, all, part)
		c.disks["a"] = good
	}
}

func TestAnOperatorsLogInANewDirectoryIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "a")
	c.put(files{"server.log": nil})
	c.start("a")
	c.settle()
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// An earlier release rewrites the database's files before it sees their format and gives up.
func TestAnotherProgramsVisitIsNotTakenForDamage(t *testing.T) {
	c := started(t, 1, "a")
	c.must(c.stop("a"))
	db, err := pebble.Open(c.config("a").Dir, &pebble.Options{FS: c.disks["a"], Logger: quiet{pebble.DefaultLogger}})
	c.must(err)
	c.must(db.Close())
	c.start("a")
	c.check()
}

func TestWhatIsLeftOfADamagedDirectoryCanBeSalvaged(t *testing.T) {
	c := started(t, 1, "a")
	before := maps.Clone(c.acked)
	stopWithTables(c, false)
	harmed := c.files()
	harms["cut"](harmed, harmed.newest(".log"))
	c.put(harmed)
	var file bytes.Buffer
	c.must(replica.Salvage(c.config("a"), &file))
	if !maps.EqualFunc(c.files(), harmed, bytes.Equal) {
		t.Error("the directory was changed")
	}
	c.acked = before
	restoreAndCheck(c, file.Bytes())
}

func TestALoneServerNoticesDamageToItsLastWritesBeforeAPowerLoss(t *testing.T) {
	c := started(t, 1, "a")
	c.must(c.stop("a"))
	c.start("a")
	c.write(10)
	before := c.files()
	c.write(1)
	after := c.copyDisk("a")
	c.must(c.stop("a"))
	c.disks["a"] = after
	harmed, log := c.files(), before.newest(".log")
	harmed[log] = before[log]
	c.wantRefusedUntouched("the last write is missing", harmed, log)
}

package disk

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// logEnd says how far one file of the write-ahead log can be read.
type logEnd struct {
	name string
	// size is that of its records up to the first bad one, and bad is what is wrong there, if there is one.
	size int64
	bad  error
	// closed is set if it ends in the mark that Pebble writes last.
	closed bool
}

func endOfLog(fs vfs.FS, path string) logEnd {
	end := logEnd{name: fs.PathBase(path)}
	var files wal.FileAccumulator
	if isLog, err := files.MaybeAccumulate(fs, path); !isLog || err != nil {
		end.bad = errors.Join(errors.New("it is not named as a log"), err)
		return end
	}
	records := files.Finish()[0].OpenForRead()
	defer records.Close()
	for end.bad == nil {
		var at wal.Offset
		_, at, end.bad = records.NextRecord()
		end.size = at.Physical
	}
	if errors.Is(end.bad, io.EOF) {
		end.closed, end.bad = hasClosingMark(fs, path, end.size)
	}
	return end
}

// hasClosingMark tells the two things that Pebble's reader takes for a proper end: the mark, and nothing but a block's padding.
func hasClosingMark(fs vfs.FS, path string, at int64) (bool, error) {
	file, err := fs.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	const paddingAndMark = 32
	rest, err := io.ReadAll(io.NewSectionReader(file, at, paddingAndMark))
	return slices.ContainsFunc(rest, func(b byte) bool { return b != 0 }), err
}

// suspicion returns nil if the file ends as a stop or a kill leaves it.
func (e logEnd) suspicion() error {
	switch {
	case e.bad != nil:
		return fmt.Errorf("%s cannot be read beyond byte %d, which is harmless only if a crash left it so: %w", e.name, e.size, e.bad)
	case e.size == 0 && !e.closed:
		return fmt.Errorf("%s is empty, which is harmless only if a crash left it so", e.name)
	}
	return nil
}

// readableLogs shows the write-ahead log up to its first bad record. Nothing after a gap is shown, since it may depend on what is lost.
// Pebble opens the files in order, and only those whose records are in no table yet.
type readableLogs struct {
	vfs.FS
	receipts receipts
	opened   []logEnd
	// givenUp names the first file that is shown empty whatever it holds.
	givenUp string
}

// List has the logs that are known to be missing too, so that they make a gap.
func (l *readableLogs) List(dir string) ([]string, error) {
	names, err := l.FS.List(dir)
	names = append(names, numbered(slices.Collect(maps.Keys(l.receipts.Files)), logSuffix)...)
	slices.Sort(names)
	return slices.Compact(names), err
}

func (l *readableLogs) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	name := l.PathBase(path)
	if !isNumbered(name, logSuffix) {
		return l.FS.Open(path, options...)
	}
	if n := len(l.opened); n > 0 && !l.opened[n-1].closed || l.givenUp != "" && !later(l.givenUp, name) {
		return vfs.NewMemFile(nil), nil
	}
	end := endOfLog(l.FS, path)
	if l.opened = append(l.opened, end); end.size == 0 {
		return vfs.NewMemFile(nil), nil
	}
	file, err := l.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return shortFile{file, io.LimitReader(file, end.size)}, nil
}

// giveUpLast starts again without the last file that was shown. It reports false if none was.
func (l *readableLogs) giveUpLast() bool {
	if len(l.opened) == 0 {
		return false
	}
	l.givenUp, l.opened = l.opened[len(l.opened)-1].name, nil
	return true
}

// loss returns an error if a file was given up.
func (l *readableLogs) loss() error {
	if l.givenUp == "" {
		return nil
	}
	return fmt.Errorf("its log cannot be applied from %s on", l.givenUp)
}

// doubt judges, for want of receipts, by how the files that were shown end.
func (l *readableLogs) doubt(log *slog.Logger) error {
	if len(l.opened) == 0 {
		return fmt.Errorf("its latest %s file is missing", logSuffix)
	}
	end := l.opened[len(l.opened)-1]
	if !end.closed && end.suspicion() == nil {
		log.Info("the server did not stop cleanly, and the directory has no record of how long its log was: "+
			"it ends in a whole record, but nothing would show if later ones were cut off", "file", end.name)
	}
	return end.suspicion()
}

type shortFile struct {
	vfs.File
	start io.Reader
}

func (f shortFile) Read(p []byte) (int, error) { return f.start.Read(p) }

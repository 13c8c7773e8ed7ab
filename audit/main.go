// Audit checks Changewatch's promises from the outside. It runs a cluster of the built program on loopback, breaks it
// under load, records what clients and the network saw, and judges that record. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
)

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "", "the changewatch program to test")
	flag.StringVar(&o.dir, "dir", "", "a new directory for data, logs and the record")
	flag.IntVar(&o.servers, "servers", 3, "3 or 5")
	flag.Uint64Var(&o.seed, "seed", 1, "fixes the network, and the order of the faults")
	flag.BoolVar(&o.upkeep, "upkeep", false, "break the servers during upkeep, in place of the plain faults")
	flag.StringVar(&o.old, "old", "", "an earlier version, which runs until the last restart")
	flag.BoolVar(&o.rolling, "rolling", false, "with -old: upgrade one server at a time, under load and before the faults")
	saved := flag.String("record", "", "judge this record instead of making one")
	about := flag.String("path", "", "with -record: judge nothing, and tell all about the path VP,DESTINATION")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	if err := audit(o, *saved, *about); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func audit(o options, file, about string) error {
	if file == "" {
		if o.binary == "" || o.dir == "" || o.servers != 3 && o.servers != 5 {
			return errors.New("give -binary, -dir and 3 or 5 -servers; or -record")
		}
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		r, err := run(ctx, o)
		if err != nil {
			return err
		}
		file = filepath.Join(o.dir, "record.gob")
		if err := r.save(file); err != nil {
			return err
		}
	}
	r, err := load(file)
	if err != nil {
		return err
	}
	if vp, dest, ok := strings.Cut(about, ","); ok {
		r.tell(os.Stdout, path{vp, dest})
		return nil
	}
	r.summarize(os.Stdout)
	return errors.Join(report(os.Stdout, r), plantAll(os.Stdout, file))
}

package main

import (
	"os"
	"regexp"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"changewatch": main})
}

// TestScripts runs the transcripts in testdata/script. Besides the usual commands they have:
//
//	cluster [VP...]    start a server, with the toy network behind each vantage point, and point the CLI at it
//	west down|up       fail or mend the link that half the toy network's paths cross
//	await REGEXP ARGS  run changewatch until its output matches
//	free VAR           set a variable to a free loopback address
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script", RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Values[stageKey{}] = &scriptStage{}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"cluster": startCluster, "west": setWest, "await": await, "free": freeAddress},
	})
}

type stageKey struct{}

// scriptStage is what one script has started. It implements servertest.TB.
type scriptStage struct {
	*testscript.TestScript
	network *servertest.Network
}

func stageOf(ts *testscript.TestScript) *scriptStage {
	s := ts.Value(stageKey{}).(*scriptStage)
	s.TestScript = ts
	return s
}

func (s *scriptStage) Cleanup(f func()) { s.Defer(f) }

func (s *scriptStage) TempDir() string {
	dir, err := os.MkdirTemp(s.Getenv("WORK"), "server")
	s.Check(err)
	return dir
}

func startCluster(ts *testscript.TestScript, _ bool, args []string) {
	var vps []route.VP
	for _, name := range args {
		vps = append(vps, route.VP(name))
	}
	c := servertest.Start(stageOf(ts), 1, server.Config{})
	stageOf(ts).network = c.Probe(vps...)
	ts.Setenv("CHANGEWATCH_SERVERS", c.Addresses[0])
}

func setWest(ts *testscript.TestScript, _ bool, args []string) {
	stageOf(ts).network.WestDown.Store(args[0] == "down")
}

func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	servertest.Await(stageOf(ts), args[0], func() bool {
		return ts.Exec("changewatch", args[1:]...) == nil && pattern.MatchString(ts.ReadFile("stdout"))
	})
}

func freeAddress(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], servertest.FreeAddress(stageOf(ts)))
}

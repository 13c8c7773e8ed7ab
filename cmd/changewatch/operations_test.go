package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/server/servertest"
)

// site follows the set-up in docs/operations.md, with a directory for each machine and loopback for the network.
// It stands in for install and systemd, and the prober sends to a port of the test's own.
type site struct {
	t       *testing.T
	dir     string
	servers []string
	local   *strings.Replacer
	// shell and yaml are the page's blocks. exports is what the operator's shell has been told.
	shell, yaml []string
	exports     string
	running     map[string]*exec.Cmd
}

func newSite(t *testing.T) *site {
	_, doc, _ := strings.Cut(readDoc(t, "operations.md"), "## Three machines")
	s := &site{t: t, dir: t.TempDir(), shell: blocks(doc, "sh"), yaml: blocks(doc, "yaml"), running: map[string]*exec.Cmd{}}
	sink, err := net.ListenPacket("udp", "127.0.0.1:0")
	s.check(err)
	t.Cleanup(func() { sink.Close() })
	pairs := []string{"/var/lib/", "", "/etc/changewatch/", "", "raw: true", fmt.Sprintf("tunnel: %s\n  source: 240.0.0.1", sink.LocalAddr())}
	for i := range 3 {
		s.servers = append(s.servers, servertest.FreeAddress(t))
		pairs = append(pairs, fmt.Sprintf("192.0.2.%d:7400", i+1), s.servers[i])
	}
	s.local = strings.NewReplacer(pairs...)
	t.Cleanup(func() {
		for machine := range s.running {
			if log := s.read(machine + "/log"); t.Failed() {
				t.Logf("the log of %s ends:\n%s", machine, log[max(0, len(log)-6000):])
			}
		}
	})

	s.run("own", s.shell[0])
	for i, address := range s.servers {
		s.copy("own/secrets/cluster.key", address+"/cluster.key")
		s.write(address+"/changewatch.yaml", strings.Replace(s.yaml[0], "listen: 192.0.2.1", fmt.Sprint("listen: 192.0.2.", i+1), 1))
		s.run(address, s.shell[1])
	}
	s.await(`(?s)(:\d+ +up .*){3}`, "changewatch status")
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) read(name string) string {
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	s.check(err)
	return string(data)
}

func (s *site) write(name, text string) {
	s.check(os.MkdirAll(filepath.Dir(filepath.Join(s.dir, name)), 0o700))
	s.check(os.WriteFile(filepath.Join(s.dir, name), []byte(s.local.Replace(text)), 0o600))
}

func (s *site) copy(from, to string) { s.write(to, s.read(from)) }

func (s *site) try(machine, line string) (string, error) {
	cmd := exec.Command("sh", "-c", s.local.Replace(line))
	if cmd.Dir = filepath.Join(s.dir, machine); machine == "own" {
		cmd.Args[2] = s.local.Replace(s.exports + line)
	}
	s.check(os.MkdirAll(cmd.Dir, 0o700))
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s *site) run(machine, block string) (out string) {
	s.t.Helper()
	for line := range strings.Lines(block) {
		line = strings.TrimPrefix(line, "sudo ")
		if unit, ok := strings.CutPrefix(line, "systemctl enable --now changewatch-"); ok {
			s.start(machine, strings.TrimSpace(unit))
		} else if strings.HasPrefix(line, "export ") {
			s.exports += line
		} else if !strings.HasPrefix(line, "install ") {
			var err error
			if out, err = s.try(machine, line); err != nil {
				s.t.Fatalf("%s: %v\n%s", line, err, out)
			}
		}
	}
	return out
}

func (s *site) await(pattern, line string) {
	var out string
	defer func() {
		if s.t.Failed() {
			s.t.Logf("it last printed:\n%s", out)
		}
	}()
	servertest.Await(s.t, line+" to print "+pattern, func() bool {
		var err error
		out, err = s.try("own", line)
		return err == nil && regexp.MustCompile(pattern).MatchString(out)
	})
}

func (s *site) start(machine, command string) {
	log, err := os.OpenFile(filepath.Join(s.dir, machine, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	s.check(err)
	defer log.Close()
	cmd := exec.Command("changewatch", command, "--log-level=debug")
	// The tester's own settings would aim the program at their servers.
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CHANGEWATCH_") })
	cmd.Env, cmd.Stderr = append(env, "CHANGEWATCH_CONFIG="+filepath.Join(s.dir, machine, "changewatch.yaml")), log
	s.check(cmd.Start())
	s.running[machine] = cmd
	s.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

func (s *site) restart(machine, command string) {
	s.check(s.running[machine].Process.Signal(syscall.SIGTERM))
	s.check(s.running[machine].Wait())
	s.start(machine, command)
}

func TestTheThreeMachineSetUpWorksAsWritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("own/destinations.txt", "240.1.0.1\n")
	s.run("own", s.shell[2])
	s.copy("own/join.token", "ams/join.token")
	s.write("ams/changewatch.yaml", s.yaml[1])
	s.run("ams", s.shell[3])
	s.await(`ams +online`, "changewatch vantage-points")
	secrets := []string{s.run("own", s.shell[4]), s.read("own/join.token"), s.read("own/secrets/admin.token"), strings.Split(s.read("own/secrets/cluster.key"), "\n")[2]}

	s.check(os.Remove(filepath.Join(s.dir, "ams/join.token")))
	s.restart("ams", "prober")
	s.await(`(?s)msg=started.*msg=started.*msg=probing`, "cat ../ams/log")

	security := blocks(readDoc(t, "security.md"), "sh")
	s.run("own", "changewatch tokens revoke rollout\n"+security[1]+"export CHANGEWATCH_TOKEN_FILE=alice.token\n")
	if _, err := exec.LookPath("curl"); err == nil {
		s.await(`"ready": ?true`, security[2])
	}
	s.run("own", security[3])
	s.await(`was revoked or replaced`, "cat ../ams/log")
	s.await(`ams +offline`, "changewatch vantage-points")
	s.run(s.servers[0], "changewatch tokens create me --role admin --cluster-key cluster.key --servers 192.0.2.1:7400")

	s.run("own", "changewatch backup backup")
	kept := s.read("own/backup") + s.read("ams/log")
	for _, machine := range s.servers {
		kept += s.read(machine + "/log")
	}
	for i, secret := range secrets {
		if strings.Contains(kept, secret[len(secret)-25:len(secret)-5]) {
			t.Errorf("secret %d is in a log or the backup", i)
		}
	}
}

// TestARollingRestartBreaksNoPromise has bench load a cluster and audit it, while each server in turn is restarted.
func TestARollingRestartBreaksNoPromise(t *testing.T) {
	cmd := lab(t, "bench", strings.Replace(tinyScenario, "20s", "30s", 1), "--json")
	s := newSite(t)
	cmd.Args = append(cmd.Args, "--servers", strings.Join(s.servers, ","), "--token-file", filepath.Join(s.dir, "own/secrets/admin.token"))
	benched := make(chan struct{})
	go func() {
		defer close(benched)
		t.Run("bench", func(t *testing.T) { checkBench(t, cmd) })
	}()
	defer func() { <-benched }()
	s.await(`4 of 4 online`, "changewatch status")
	for restarts := range 3 * len(s.servers) {
		select {
		case <-benched:
			if restarts < len(s.servers) {
				t.Errorf("only %d servers were restarted under load", restarts)
			}
			return
		case <-time.After(2 * time.Second):
		}
		s.restart(s.servers[restarts%len(s.servers)], "server")
		// This is harder than the manual allows: the next server goes while this one may still be catching up.
		s.await(`(?s)(:\d+ +(catching )?up .*){3}`, "changewatch servers")
	}
}

func TestListsAndAlertsReloadWithoutARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first := s.servers[0]
	base, example := s.read(first+"/changewatch.yaml"), blocks(readDoc(t, "configuration.md"), "yaml")[0]
	base += example[strings.Index(example, "lists:"):]
	reload := func(yaml, exclusions, destinations string) {
		s.write(first+"/changewatch.yaml", yaml)
		s.write(first+"/exclusions.txt", exclusions)
		s.write(first+"/destinations.csv", destinations)
		s.check(s.running[first].Process.Signal(syscall.SIGHUP))
	}
	log := "cat ../" + first + "/log"
	s.run("own", "changewatch vantage-points add ams\nchangewatch exclusions add 240.9.0.0/16")

	reload(base, "240.1.0.0/16\n240.2.0.0/16\n", "address,customer\n240.5.0.1,acme\n240.5.0.2,other\n")
	s.await(`^240.1.0.0/16\n240.2.0.0/16\n240.9.0.0/16\n$`, "changewatch exclusions")
	s.await(`^1\n$`, "changewatch paths --label customer=acme --count")

	reload(base, "240.3.0.0/16\n", "240.5.0.300\n")
	s.await(`not reloaded.*destinations.csv`, log)
	reload(base+"  receivers: [{name: w, webhook: 'http://127.0.0.1:9/hush', secret_file: none}]\n", "240.3.0.0/16\n", "240.5.0.2\n")
	s.await(`not reloaded.*receiver 1 \(w\)`, log)
	if out := s.run("own", "changewatch exclusions"); strings.Contains(out, "240.3.") || strings.Contains(s.read(first+"/log"), "hush") {
		t.Errorf("a reload that failed changed the exclusions, or logged a webhook's address:\n%s", out)
	}

	reload(base, "240.2.0.0/16\n240.3.0.0/16\n", "240.5.0.2\n")
	s.await(`^240.2.0.0/16\n240.3.0.0/16\n240.9.0.0/16\n$`, "changewatch exclusions")
	s.await(`(?s)list=destinations.*list=destinations`, log)
	s.await(`^1\n$`, "changewatch paths --count")

	// What was done by hand outlasts a restart. The destinations are sent after the exclusions would have been.
	s.run("own", "changewatch exclusions remove 240.2.0.0/16")
	s.write(first+"/destinations.csv", "240.5.0.2\n240.5.0.3\n")
	s.restart(first, "server")
	s.await(`^2\n$`, "changewatch paths --count")
	s.await(`^240.3.0.0/16\n240.9.0.0/16\n$`, "changewatch exclusions")
}

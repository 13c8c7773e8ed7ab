package alert

import (
	"os"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"changewatch.dev/changewatch/internal/alert/foreign"
)

func TestTheManualsExampleIsValid(t *testing.T) {
	manual, err := os.ReadFile("../../docs/alerts.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(manual), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	var file struct{ Alerts Config }
	if err := yaml.Load([]byte(example), &file, yaml.WithKnownFields()); err != nil {
		t.Fatal(err)
	}
	if err := file.Alerts.Check(); err != nil || len(file.Alerts.Rules) == 0 {
		t.Errorf("%d rules: %v", len(file.Alerts.Rules), err)
	}
}

func TestConfigErrorsNameThePlace(t *testing.T) {
	hook := Receiver{Name: "a", Webhook: "http://127.0.0.1/", SecretFile: "f"}
	for want, cfg := range map[string]Config{
		"receiver 2 (a): it needs a name of its own": {Receivers: []Receiver{hook, hook}},
		"receiver 1 (a): a webhook needs":            {Receivers: []Receiver{{Name: "a", Webhook: hook.Webhook}}},
		"must begin with http":                       {Receivers: []Receiver{{Name: "a", Alertmanager: "localhost:9093"}}},
		"rule 1 (r): set min_paths":                  {Rules: []Rule{{Name: "r"}}},
		`there is no receiver "b"`:                   {Rules: []Rule{{Name: "r", MinPaths: 1, Receivers: []string{"b"}}}},
		`alert label "event"`:                        {Rules: []Rule{{Name: "r", MinPaths: 1, AlertLabels: map[string]string{"event": "1"}}}},
		"nor a prefix":                               {Rules: []Rule{{Name: "r", MinPaths: 1, Prefix: "10/8"}}},
		"takes no other threshold":                   {Rules: []Rule{{Name: "r", MinPaths: 1, MinForeignPrefixes: 1}}},
		"expected 1 (AS7)":                           {Expected: []foreign.Expected{{AS: 7}}},
		"wait and hold":                              {Hold: new(time.Hour)},
	} {
		if err := cfg.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := (Config{Rules: DefaultRules}).Check(); err != nil {
		t.Error(err)
	}
}

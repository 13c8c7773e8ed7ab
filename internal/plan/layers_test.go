package plan_test

import (
	"go/build"
	"slices"
	"strings"
	"testing"
)

const internal = "changewatch.dev/changewatch/internal/"

// layers holds the parts that each part of the planner may import. One that needs another declares what it needs, and New connects the two.
var layers = map[string]string{
	"term":     "",
	"spend":    "term",
	"evidence": "term spend",
	"position": "term",
	"scene":    "term spend evidence position",
	"report":   "term spend scene",
	"search":   "term spend evidence scene report",
	"bgp":      "term spend evidence scene report",
	"routine":  "term spend evidence scene report",
	"site":     "term spend evidence scene report",
	"undo":     "term spend evidence scene report site",
	"triage":   "term spend evidence scene report site undo",
}

func importsOf(t *testing.T, part string) []string {
	pkg, err := build.ImportDir(part, 0)
	if err != nil {
		t.Fatal(err)
	}
	return pkg.Imports
}

func TestPartsImportOnlyThoseBelowThem(t *testing.T) {
	for part, allowed := range layers {
		for _, path := range importsOf(t, part) {
			other := strings.TrimPrefix(path, internal+"plan/")
			if _, isPart := layers[other]; isPart && !slices.Contains(strings.Fields(allowed), other) {
				t.Errorf("%s imports %s", part, other)
			}
		}
	}
}

func TestEvidencePositionAndSpendKnowNoEvent(t *testing.T) {
	for _, part := range []string{"evidence", "position", "spend"} {
		for _, path := range importsOf(t, part) {
			if slices.Contains([]string{"store/event", "store/ledger", "plan/cause", "plan/scene"}, strings.TrimPrefix(path, internal)) {
				t.Errorf("%s imports %s", part, path)
			}
		}
	}
}

package logs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/server/auth"
)

func TestAFloodIsBoundedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log := New(&out, slog.LevelInfo, false)
		for i := range 100_000 {
			log.With("n", i).Warn("refused")
			log.Info(fmt.Sprint("chatter ", i))
		}
		log.Error("the disk is full")
		if lines := strings.Count(out.String(), "\n"); lines > 2*burst+mostMessages || !strings.Contains(out.String(), "the disk is full") {
			t.Errorf("%d lines were written, which is too many, or the error is not among them", lines)
		}
		out.Reset()
		time.Sleep(window)
		log.Warn("refused")
		if want := fmt.Sprint("lines_dropped=", 100_000-burst); !strings.Contains(out.String(), want) {
			t.Errorf("%q lacks %s", &out, want)
		}
	})
}

func TestValuesAreSafeToKeep(t *testing.T) {
	var out bytes.Buffer
	token := auth.NewKey().FirstToken()
	New(&out, slog.LevelInfo, true).With("path", "/"+token).Info(token, "error", fmt.Errorf("bad %s", token), "name", "a\n"+strings.Repeat("é", 1e6))
	if strings.Contains(out.String(), token[10:30]) || out.Len() > 2*longestValue || !json.Valid(out.Bytes()) {
		t.Errorf("the line holds a token, is too long or is not JSON: %.300s", &out)
	}
}

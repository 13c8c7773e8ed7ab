package notify

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
)

// A NAT or a balancer may forget an idle connection without a word, and HTTP/2 would go on using it.
func TestNoAttemptDependsOnAnEarlierConnection(t *testing.T) {
	var seen sync.Map
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, forgotten := seen.LoadOrStore(r.RemoteAddr, true); forgotten || r.ProtoMajor != 2 {
			t.Errorf("a request came in %s, on a connection that was used before: %v", r.Proto, forgotten)
		}
	}))
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	defer receiver.Close()
	trusting := client.Transport.(*http.Transport).Clone()
	trusting.TLSClientConfig = receiver.Client().Transport.(*http.Transport).TLSClientConfig
	defer func(usual http.RoundTripper) { client.Transport = usual }(client.Transport)
	client.Transport = trusting

	r := load(t, alert.Receiver{Name: "am", Alertmanager: receiver.URL})
	for range 2 {
		if err := r.Post(t.Context(), 1, time.Now(), nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASecretFileMustBePrivateAndHoldOneLine(t *testing.T) {
	open := file(t, exampleSecret)
	if err := os.Chmod(open, 0o644); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		receiver alert.Receiver
		want     string
	}{
		{alert.Receiver{Webhook: "http://127.0.0.1/", SecretFile: open}, "open to every user"},
		{alert.Receiver{Alertmanager: "http://127.0.0.1/", TokenFile: open}, "open to every user"},
		{alert.Receiver{Alertmanager: "http://127.0.0.1/", TokenFile: file(t, "\n")}, "one line"},
		{alert.Receiver{Alertmanager: "http://127.0.0.1/", TokenFile: file(t, "a\nb\n")}, "one line"},
	} {
		c.receiver.Name = "a"
		if _, err := Load(alert.Config{Receivers: []alert.Receiver{c.receiver}}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v, want %q", c.receiver, err, c.want)
		}
	}
}

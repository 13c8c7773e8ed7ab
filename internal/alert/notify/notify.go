// Package notify carries alerts to webhooks and to Alertmanager. A Receiver makes one attempt, and a Dispatcher tries again.
package notify

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"text/template"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/auth"
)

const (
	timeout = 10 * time.Second
	// shortestKey is the least that the Standard Webhooks specification allows, in bytes.
	shortestKey = 24
)

// Refusal is a receiver's answer other than success.
type Refusal int

func (r Refusal) Error() string {
	return fmt.Sprintf("it answered %d %s", int(r), http.StatusText(int(r)))
}

// ofContents reports whether a receiver may take other contents than those that it has refused.
func ofContents(err error) bool {
	status, answered := errors.AsType[Refusal](err)
	return answered && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable
}

// AsksForQuiet returns how long a receiver wants nothing at all. A pause that comes with another status is for that request alone.
func AsksForQuiet(err error) (time.Duration, bool) {
	pause, asked := errors.AsType[Pause](err)
	return time.Duration(pause), asked && !ofContents(err)
}

// Pause is how long a receiver has asked to be left alone.
type Pause time.Duration

func (p Pause) Error() string { return fmt.Sprint("asked for a pause of ", time.Duration(p)) }

// retryAfter reads that header, which holds seconds or a date.
func retryAfter(text string) time.Duration {
	const longest = 10 * time.Minute // lest one wrong answer hold every page back for days
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, longest)
	} else if at, err := http.ParseTime(text); err == nil {
		return min(time.Until(at), longest)
	}
	return 0
}

// client follows no redirect, which would turn a POST into a GET and count as accepted.
var client = &http.Client{
	Transport: freshConnections(), Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// freshConnections dials for each attempt. A NAT or a balancer may forget an idle connection without a word.
func freshConnections() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.DisableKeepAlives = true
	return t
}

// Receiver is a configured receiver with its secrets.
type Receiver struct {
	alert.Receiver
	key      []byte
	token    string
	template *template.Template
}

// Load checks a configuration, and reads the secrets of its receivers.
func Load(cfg alert.Config) ([]*Receiver, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	receivers := make([]*Receiver, len(cfg.Receivers))
	for i, c := range cfg.Receivers {
		receivers[i] = &Receiver{Receiver: c}
		if err := receivers[i].load(); err != nil {
			return nil, fmt.Errorf("alerts: receiver %d (%s): %w", i+1, c.Name, err)
		}
	}
	return receivers, nil
}

func (r *Receiver) load() (err error) {
	if r.TemplateFile != "" {
		if r.template, err = loadTemplate(r.TemplateFile); err != nil {
			return err
		}
	}
	if r.TokenFile != "" {
		if r.token, err = readSecret(r.TokenFile); err != nil {
			return err
		}
		if r.token == "" || strings.ContainsAny(r.token, "\r\n") {
			return fmt.Errorf("%s must hold a token on one line", r.TokenFile)
		}
	}
	if r.SecretFile == "" {
		return nil
	}
	secret, err := readSecret(r.SecretFile)
	if err != nil {
		return err
	}
	if r.key, err = base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_")); err != nil || len(r.key) < shortestKey {
		return fmt.Errorf("%s must hold %d or more random bytes in base64, as `openssl rand -base64 32` prints", r.SecretFile, shortestKey)
	}
	return nil
}

func readSecret(path string) (string, error) {
	data, err := auth.ReadSecret(path)
	return strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff")), err
}

func (r *Receiver) post(ctx context.Context, address string, header http.Header, body []byte) error {
	return r.call(ctx, http.MethodPost, address, header, body, func(io.Reader) error { return nil })
}

// call returns errors that leave out the address, since it may hold a secret.
func (r *Receiver) call(ctx context.Context, method, address string, header http.Header, body []byte, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return errors.New("its address is not valid")
	}
	req.Header = header
	header.Set("Content-Type", "application/json")
	header.Set("User-Agent", "Changewatch")
	if r.token != "" {
		header.Set("Authorization", "Bearer "+r.token)
	}
	res, err := client.Do(req)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	}
	defer res.Body.Close()
	if res.StatusCode/100 != 2 {
		if wait := retryAfter(res.Header.Get("Retry-After")); wait > 0 {
			return fmt.Errorf("%w, and %w", Refusal(res.StatusCode), Pause(wait))
		}
		return Refusal(res.StatusCode)
	}
	return read(res.Body)
}

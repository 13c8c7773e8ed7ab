package api_test

import (
	"bytes"
	"os"
	"testing"
)

// OpenAPI's format of that name is ISO 8601's, which the server refuses.
func TestOpenAPIDoesNotCallDurationsISO(t *testing.T) {
	if text, err := os.ReadFile("openapi.yaml"); err != nil || bytes.Contains(text, []byte("format: duration")) {
		t.Error("openapi.yaml gives durations the wrong format", err)
	}
}

// Package knownissues shows each bug that the README lists as open. Its tests are expected to fail, so they have a build tag:
//
//	go test -tags knownissues -v ./knownissues
//
// A row that no longer shows its bug fails. A fix replaces its row with an ordinary test.
package knownissues

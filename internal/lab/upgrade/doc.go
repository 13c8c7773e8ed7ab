// Package upgrade checks that an upgrade from the last release rolls. Its tests build that release from the repository's history,
// run it in one cluster with today's program, and have both apply the same logs.
package upgrade

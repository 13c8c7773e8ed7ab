// Package api is Changewatch's public API: the messages and the service of changewatch/v1/*.proto.
// Programs usually call it through package client.
package api

//go:generate go tool -modfile=../tools.mod buf generate

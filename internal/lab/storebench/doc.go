// Package storebench measures the shards alone, on a real disk and the simulator's routes, with no Raft or planner.
// It holds only benchmarks. Run each once, in a process of its own, since they report the whole heap:
//
//	go test ./internal/lab/storebench -run NONE -bench CoreLink -benchtime 1x
package storebench

package roster

import (
	"cmp"
	"slices"
)

// tally counts something for each server.
type tally map[ID]int

func (t tally) compare(a, b ID) int { return cmp.Compare(t[a], t[b]) }

// place spreads replicas and leaders evenly over servers, moving few from where they were.
func place(old [][]ID, servers []ID, replicas int) [][]ID {
	if replicas == 0 || replicas > len(servers) {
		replicas = len(servers)
	}
	places := make([][]ID, len(old))
	for g := range old {
		places[g] = slices.DeleteFunc(slices.Clone(old[g]), func(id ID) bool { return !slices.Contains(servers, id) })
	}
	places[Catalog] = append(places[Catalog], without(servers, places[Catalog])...)
	shards := places[1:]
	spreadReplicas(shards, servers, replicas)
	spreadLeaders(shards)
	spreadSuccessors(shards)
	return places
}

func spreadReplicas(shards [][]ID, servers []ID, replicas int) {
	held := tally{}
	for g := range shards {
		shards[g] = shards[g][:min(len(shards[g]), replicas)]
		for _, id := range shards[g] {
			held[id]++
		}
	}
	for g := range shards {
		for len(shards[g]) < replicas {
			id := slices.MinFunc(without(servers, shards[g]), held.compare)
			shards[g] = append(shards[g], id)
			held[id]++
		}
	}
	for moved := replicas < len(servers); moved; {
		moved = false
		for _, ids := range shards {
			from, to := slices.MaxFunc(ids, held.compare), slices.MinFunc(without(servers, ids), held.compare)
			if held[from] > held[to]+1 {
				ids[slices.Index(ids, from)] = to
				held[from]--
				held[to]++
				moved = true
			}
		}
	}
}

func spreadLeaders(shards [][]ID) {
	led := tally{}
	for _, ids := range shards {
		led[ids[0]]++
	}
	for moved := true; moved; {
		moved = false
		for _, ids := range shards {
			moved = passOn(shards, led, ids[0], led[ids[0]]-1, map[ID]bool{}) || moved
		}
	}
}

// passOn takes one leadership from a server, and gives one to a server that leads fewer than limit.
// If the two share no shard, those between them each take one and pass one on.
func passOn(shards [][]ID, led tally, from ID, limit int, seen map[ID]bool) bool {
	seen[from] = true
	for _, direct := range []bool{true, false} {
		for _, ids := range shards {
			for _, to := range ids[1:] {
				if ids[0] == from && !seen[to] && (led[to] < limit || !direct && passOn(shards, led, to, limit, seen)) {
					led[from]--
					led[to]++
					toFront(ids, to)
					return true
				}
			}
		}
	}
	return false
}

// spreadSuccessors shares one server's shards among all the others for when it fails.
func spreadSuccessors(shards [][]ID) {
	heirs := map[ID]tally{}
	for _, ids := range shards {
		if len(ids) == 1 {
			continue
		}
		if heirs[ids[0]] == nil {
			heirs[ids[0]] = tally{}
		}
		heir := slices.MinFunc(ids[1:], heirs[ids[0]].compare)
		heirs[ids[0]][heir]++
		toFront(ids[1:], heir)
	}
}

func toFront(ids []ID, id ID) {
	i := slices.Index(ids, id)
	ids[0], ids[i] = ids[i], ids[0]
}

func without(ids, gone []ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return slices.Contains(gone, id) })
}

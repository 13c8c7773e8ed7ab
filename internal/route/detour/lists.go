package detour

// lists holds a list for each router, side by side in one array.
type lists[T any] struct {
	// The list of router r is items[starts[r]:starts[r+1]].
	starts []int32
	items  []T
}

// entry is an item of a router's list.
type entry[T any] struct {
	router routerID
	item   T
}

func (e entry[T]) split() (int, T) { return int(e.router), e.item }

// listsOf deals entries out to n lists, and keeps their order within each.
func listsOf[E, T any](n int, entries []E, split func(E) (list int, item T)) lists[T] {
	next := make([]int32, n+2)
	for _, e := range entries {
		list, _ := split(e)
		next[list+2]++
	}
	for list := range n {
		next[list+2] += next[list+1]
	}
	items := make([]T, len(entries))
	for _, e := range entries {
		list, item := split(e)
		items[next[list+1]] = item
		next[list+1]++
	}
	return lists[T]{next[:n+1], items}
}

func byRouter[T any](routers []router, entries []entry[T]) lists[T] {
	return listsOf(len(routers), entries, entry[T].split)
}

func (l *lists[T]) of(r routerID) []T { return l.items[l.starts[r]:l.starts[r+1]] }

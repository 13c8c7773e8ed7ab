package routepack

// Only returns a pack of some of the paths, with just the nodes that they cross.
func (p *Pack) Only(paths []Path) *Pack {
	part := &Pack{VP: p.VP, OwnFlow: p.OwnFlow, Nodes: make([]Node, 1, 1+2*len(paths)), Paths: make([]Path, 0, len(paths))}
	copied := make([]uint32, len(p.Nodes))
	var copyNode func(uint32) uint32
	copyNode = func(n uint32) uint32 {
		if n != 0 && copied[n] == 0 {
			parent := copyNode(p.Nodes[n].Parent)
			copied[n], part.Nodes = uint32(len(part.Nodes)), append(part.Nodes, Node{parent, p.Nodes[n].Hop})
		}
		return copied[n]
	}
	for _, path := range paths {
		path.Leaf = copyNode(path.Leaf)
		part.Paths = append(part.Paths, path)
	}
	return part
}

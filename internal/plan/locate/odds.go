package locate

import "math"

// sign is something that speaks for or against a theory.
type sign int

const (
	// What the theory is of.
	isLostLink sign = iota
	isLostBorderLink
	isLostBorder
	isRouter
	isHole
	isGainedLink
	isGainedBorderLink
	isGainedBorder
	isUnseenLost
	isUnseenGained
	isUnseenBorderLink
	isUnseenHole
	isElsewhere
	inTunnel

	misses    // the share of the moves that it leaves unexplained, and a rival does not
	missesAny // the root of that, since the first few count most
	brokeHere // packets vanished there while routers converged
	nearIdle  // the link before it has no paths left either

	lingers        // its hop still answered after paths had begun to leave, which one that has failed does not
	leavesAS       // it is inside an AS, and yet paths have left a border: an AS has other ways across itself
	keepsBorder    // it is on a border that its paths still cross
	routerLeavesAS // paths have left a border, which a router on one makes them do
	emptiesLink    // it is a gain, and yet a link that all its paths had crossed has none left

	linkInUse       // other paths still cross it
	borderLinkInUse // the same, between ASes
	linkBusy        // the log of how many more paths it had than have moved
	linkFirst       // paths turn off just before it
	linkLast        // they come back just after it
	nearPassed      // paths still cross the router at its near end
	farPassed       // the same at its far end
	offBorder       // the share of its paths that do not cross that border there

	routerPassed  // paths still cross it
	routerInUse   // they do by the very links that were left
	routerLeadsOn // the links out of it are still in use
	routerManyIn  // paths have left several links into it
	routerManyOut // or several out of it
	routerRest    // the share of the moves that no rival explains

	borderInUse // its links still have paths
	borderBusy  // the log of how many more paths they had than have moved
	borderCut   // the share of the paths that no longer get through
	borderNovel // no route had its links

	gainedNovel    // no route had the link
	nearNovel      // nor the link before it
	gainedBusy     // the log of how many paths it had, for each that has come
	gainedAlone    // it is all of the new way
	gainedShortcut // it is inside an AS, and the new ways are shorter
	gainedLonger   // the new ways are longer

	unseenMirrored // the other route is silent at the same place, so it may be the same router
	unseenLeadsOn  // the link out of it is still in use
	unseenLeavesAS // paths have left a border
	unseenManyIn   // paths came to it from several routers
	unseenNearIdle // the link before it has no paths left
	unseenRest     // the share of the moves that no rival explains
	deepTunnel     // the AS shows three hops, which a tunnel does only if it has numbered both its borders
	oneDestination // all moves are of one destination, whose own routes may have changed

	allSigns
)

// signs says how far each holds. Most are from 0 to 1.
type signs [allSigns]float64

func (v signs) odds() float64 {
	sum := 0.0
	for i, x := range v {
		sum += x * worth[i]
	}
	return math.Exp(sum)
}

// worth is the log of the factor by which each sign changes the odds. journal/locating.md says how they were fitted.
var worth = signs{
	isLostLink:         0.5,
	isLostBorderLink:   -0.1,
	isLostBorder:       1.0,
	isRouter:           0.2,
	isHole:             3.1,
	isGainedLink:       -4.2,
	isGainedBorderLink: -4.1,
	isGainedBorder:     -2.4,
	isUnseenLost:       -0.2,
	isUnseenGained:     -3.0,
	isUnseenBorderLink: 0.7,
	isUnseenHole:       3.7,
	isElsewhere:        -4.5,
	inTunnel:           -2.2,
	misses:             -3.3,
	missesAny:          -4.1,
	brokeHere:          1.7,
	nearIdle:           0.2,
	lingers:            -2.8,
	leavesAS:           -3.5,
	keepsBorder:        0.3,
	routerLeavesAS:     -2.0,
	emptiesLink:        -0.5,
	linkInUse:          -2.9,
	borderLinkInUse:    -2.2,
	linkBusy:           -0.5,
	linkFirst:          0.3,
	linkLast:           -1.1,
	nearPassed:         0.3,
	farPassed:          1.0,
	offBorder:          -3.2,
	routerPassed:       -2.7,
	routerInUse:        -2.7,
	routerLeadsOn:      -4.0,
	routerManyIn:       0.9,
	routerManyOut:      0.4,
	routerRest:         -0.8,
	borderInUse:        -0.5,
	borderBusy:         -1.2,
	borderCut:          -1.3,
	borderNovel:        3.8,
	gainedNovel:        3.0,
	nearNovel:          -1.0,
	gainedBusy:         0.5,
	gainedAlone:        1.6,
	gainedShortcut:     1.3,
	gainedLonger:       -2.4,
	unseenMirrored:     -1.1,
	unseenLeadsOn:      -2.4,
	unseenLeavesAS:     0.8,
	unseenManyIn:       -1.0,
	unseenNearIdle:     -0.9,
	unseenRest:         2.1,
	deepTunnel:         -0.8,
	oneDestination:     2.3,
}

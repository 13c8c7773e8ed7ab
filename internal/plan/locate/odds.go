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
	isUnseenHole
	isRefusal   // a router has lost routes that others still have
	isNullRoute // a router answers other paths, and not these
	isElsewhere
	inTunnel

	misses    // the share of the moves that it leaves unexplained, and a rival does not
	missesAny // the root of that, since the first few count most
	brokeHere // packets vanished there while routers converged
	nearIdle  // the link before it has no paths left either

	lingers        // its hop still answered after paths had begun to leave, which one that has failed does not
	leavesAS       // it is inside an AS, and yet paths have left a border: an AS has other ways across itself
	routerLeavesAS // paths have left a border, which a router on one makes them do

	linkInUse       // other paths still cross it
	borderLinkInUse // the same, between ASes
	linkBusy        // the log of how many more paths it had than have moved
	linkLast        // they come back just after it
	farPassed       // the same at its far end
	offBorder       // the share of its paths that do not cross that border there

	routerPassed  // paths still cross it
	routerInUse   // they do by the very links that were left
	routerLeadsOn // the links out of it are still in use
	routerManyIn  // paths have left several links into it
	routerManyOut // or several out of it

	borderInUse // its links still have paths
	borderBusy  // the log of how many more paths they had than have moved
	borderCut   // the share of the paths that no longer get through
	borderNovel // no route had its links

	gainedNovel    // no route had the link
	nearNovel      // nor the link before it
	gainedAlone    // it is all of the new way
	gainedShortcut // it is inside an AS, and the new ways are shorter
	gainedSpare    // all its paths have left one link, which has none left: a failure brings a spare into use
	gainedLonger   // the new ways are longer

	unseenLeadsOn  // the link out of it is still in use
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
	isLostLink:         0.6,
	isLostBorderLink:   0.2,
	isLostBorder:       0.2,
	isRouter:           -0.1,
	isHole:             3.4,
	isGainedLink:       -3.9,
	isGainedBorderLink: -3.3,
	isGainedBorder:     -2.4,
	isUnseenLost:       -1.0,
	isUnseenGained:     -3.6,
	isUnseenHole:       4.4,
	isRefusal:          -1.2,
	isNullRoute:        3.0,
	isElsewhere:        -4.5,
	inTunnel:           -2.7,
	misses:             -3.5,
	missesAny:          -4.9,
	brokeHere:          1.9,
	nearIdle:           -0.6,
	lingers:            -2.9,
	leavesAS:           -3.5,
	routerLeavesAS:     -1.7,
	linkInUse:          -1.8,
	borderLinkInUse:    -2.5,
	linkBusy:           -0.5,
	linkLast:           -0.3,
	farPassed:          0.3,
	offBorder:          -5.3,
	routerPassed:       -1.5,
	routerInUse:        -0.6,
	routerLeadsOn:      -5.2,
	routerManyIn:       0.4,
	routerManyOut:      0.4,
	borderInUse:        -0.8,
	borderBusy:         -0.5,
	borderCut:          -0.7,
	borderNovel:        3.7,
	gainedNovel:        2.0,
	nearNovel:          -1.2,
	gainedAlone:        0.6,
	gainedShortcut:     1.2,
	gainedSpare:        -1.5,
	gainedLonger:       -2.4,
	unseenLeadsOn:      -0.6,
	unseenManyIn:       -1.0,
	unseenNearIdle:     -0.9,
	unseenRest:         3.3,
	deepTunnel:         -0.6,
	oneDestination:     1.8,
}

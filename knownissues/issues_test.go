//go:build knownissues

package knownissues

const flap = "journal/second-look/flap.yaml"

// issues has a row for each known issue of the manual, by the name that it has there.
var issues = map[string]show{
	"founder-alone-again":         founderAloneAgain,
	"sure-but-wrong":              goTest("internal/lab/eval", "TestALinkThatBecomesCheaperIsNotTakenForAnothersFailure"),
	"other-cause-next-round":      goTest("internal/plan/pool", "TestACutBeyondALinkThatHadFailedIsAnotherEvent"),
	"rationed-cuts-late":          goTest("internal/plan", "TestEveryCutBehindRationedRefusalsIsOneEventThatEnds"),
	"one-cause-two-events":        goTest("internal/lab/eval", "TestOneLinksFailureIsOneEventOnASmallBudget"),
	"place-by-one-address":        goTest("internal/alert/oncall", "TestARouterIsNotGivenItsNeighboursSilentLink"),
	"not-back-alert-vanishes":     goTest("internal/alert/oncall", "TestAnAlertAboutPathsNotBackIsListedOnceItHasEnded"),
	"window-covers-a-guess":       goTest("internal/alert/oncall", "TestAWindowOnAHealthyPortDoesNotCoverAGuess"),
	"two-causes-one-event":        goTest("internal/plan", "TestALinkThatFailsWithItsNeighbourOutlastsIt"),
	"undone-by-another":           score("journal/bugs/n-healed-black-hole.yaml", "false_undone", 0, 33, 71, 3017, 3221),
	"relapse-lacks-paths":         goTest("internal/plan", "TestALinkThatFailsAgainAsItsDetoursEventEndsIsReportedWhole"),
	"late-hole-lacks-paths":       goTest("internal/plan", "TestEveryBlackHoleThatIsFoundLateHasAllItsPaths"),
	"events-found-late":           score(flap, "reached_share", 1, 686),
	"false-verified":              score("knownissues/drawn-5063.yaml", "false_verified", 0, 5063),
	"false-events":                score("knownissues/stale.yaml", "false_events", 0, 3, 14, 213, 204, 218, 220, 226),
	"doubts-linger":               score(flap, "not_current_but_true", 0, 686),
	"multipath-starves":           goTest("internal/prober", "TestADeadGatewayOfSeveralWithManyDestinationsLeavesOtherPathsTheirShare"),
	"partial-return-unseen":       goTest("internal/plan", "TestPathsThatReturnWithoutTheRestAreSeenBack"),
	"imported-on-detour":          goTest("internal/plan", "TestPathsThatWereFirstImportedOnADetourMakeNoEventOfTheRepair"),
	"discovered-on-detour":        goTest("internal/plan", "TestPathsThatAnEmptiedShardFindsOnADetourAreNotCalledUnchanged"),
	"cold-start-wrong-current":    score("knownissues/cold-start.yaml", "wrong_current", 0, 3035, 1, 2, 3),
	"upgrade-detour-as-old-route": goTest("internal/store/shard", "TestADetourThatFormat1SawUndoneIsNoOldRoute"),
	"slow-across-failover":        goTest("internal/quality", "TestARarelyProbedLinkThatSlowsDuringAFailoverIsNotUsual"),
	"healthy-link-blamed":         goTest("internal/quality", "TestManyRationingRoutersThatAreEachSeldomAskedAreNoLoss"),
	"faster-called-slower":        goTest("internal/alert/digest", "TestPathsThatLeaveACongestedLinkAreNotCalledSlower"),
	"rationing-host-goes-dark":    goTest("internal/prober", "TestTheFirstSilenceOfARationingHostIsNoBlackHole"),
	"import-hides-outage":         goTest("internal/store/shard", "TestAnImportThatEndsInStarsDoesNotCutAnImportedRouteShort"),
	"unprobed-taken-for-back":     goTest("internal/store/shard", "TestAfterADetourAnUnprobedPathIsStillInQuestion"),
	"restore-probes-paused":       goTest("internal/server/lead", "TestARestoredClusterLeavesAPausedProberPaused"),
	"pending-when-starved":        goTest("internal/plan", "TestAStarvedNewLeaderRulesOnChangesInTime"),
	"survivors-take-writes":       survivorsTakeWrites,
	"all-go-back-unnoticed":       goTest("internal/lab/chaos", "TestItIsNoticedWhenEveryServerGoesBack"),
	"clock-ahead-for-good":        goTest("internal/server/clock", "TestAClockThatWentAheadComesBack"),
	"search-says-no":              goTest("internal/server/query", "TestAnAddressInsideATrackedPrefixGetsThatPrefixsAnswer"),
	"rankings-cut-in-silence":     goTest("internal/server/query", "TestAnImpactThatLeavesRowsOutSaysSo"),
	"import-believes-reached":     goTest("internal/server/wire", "TestAnImportedRouteThatEndsAtARouterHasNotReached"),
	"over-hop-cap":                goTest("internal/plan", "TestAnEventsFirstSecondsKeepToTheHopCap"),
	"addresses-never-freed":       goTest("internal/store/shard", "TestAddressesAreFreedWithTheirHistory"),
	"closed-events-pile-up":       goTest("internal/store/catalog", "TestMemoryForClosedEventsLevelsOffWhileAShardIsDown"),
	"missed-notice-grows":         goTest("internal/alert", "TestTheNoticeOfWhatWasMissedLevelsOff"),
}

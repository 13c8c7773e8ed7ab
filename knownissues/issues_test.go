//go:build knownissues

package knownissues

const (
	flap = "journal/second-look/flap.yaml"
	hole = "journal/bugs/n-healed-black-hole.yaml"
)

// issues has a row for each known issue of the manual, by the name that it has there.
var issues = map[string]show{
	"discovered-on-detour":       goTest("internal/plan", "TestAnEventHasThePathsThatAreFirstDiscoveredOnItsDetour"),
	"refusal-a-hop-early":        goTest("internal/prober", "TestARememberedRefusalIsNotPutAHopEarly"),
	"founder-rolled-back":        founderRolledBack,
	"all-go-back-unnoticed":      goTest("internal/lab/chaos", "TestItIsNoticedWhenEveryServerGoesBack"),
	"lifted-exclusion-returns":   goTest("internal/store/catalog", "TestALateProberBringsBackNoExclusionThatWasLiftedBeforeARestore"),
	"old-edit-taken-for-list":    goTest("internal/store/catalog", "TestAListLeavesARowThatWasAlsoAddedByHandBeforeTheUpgrade"),
	"wiped-on-first-day":         goTest("internal/server", "TestAFounderThatIsWipedOnItsFirstDayFoundsNoSecondCluster"),
	"survivors-out-of-reach":     goTest("internal/server", "TestSurvivorsThatWereNeverReachedTakeNoWrites"),
	"drill-replaces-production":  goTest("internal/server", "TestADrillWithMoreProbersLeavesProductionAlone"),
	"clock-wrong-after-a-stop":   goTest("internal/server/clock", "TestAClusterStartsAtTheRightTimeThoughItsServersOrItsOnlyCallerAreWrong"),
	"other-cause-next-round":     goTest("internal/plan/pool", "TestACutBeyondALinkThatHadFailedIsAnotherEvent"),
	"rationed-refusal-changes":   goTest("internal/plan", "TestEveryPathBehindRationedRefusalsEndsAtTheirRouter"),
	"one-cause-two-events":       goTest("internal/lab/eval", "TestALinkThatFailsSlowlyIsOneEvent"),
	"seen-repair-called-unseen":  score(hole, "false_unseen", 0, 200000, 200002, 200006, 200008, 200011, 200018, 200021, 200023, 200026, 200028, 200032, 200036, 200029, 200049, 200056),
	"events-found-late":          score(flap, "reached_share", 1, 686),
	"false-verified":             score("knownissues/drawn-5063.yaml", "false_verified", 0, 5063),
	"other-packets-make-event":   goTest("internal/plan", "TestGivingAPathOtherPacketsMakesNoEvent"),
	"false-events":               score("knownissues/stale.yaml", "false_events", 0, 409, 434, 450, 460, 462, 306, 330, 332, 343, 205, 234, 238, 247, 248, 250, 255, 33, 41, 43, 54, 3, 14, 213, 204, 218, 220, 226),
	"doubts-linger":              score(flap, "not_current_but_true", 0, 686),
	"multipath-starves":          goTest("internal/prober", "TestADeadGatewayOfSeveralWithManyDestinationsLeavesOtherPathsTheirShare"),
	"repair-shown-as-event":      goTest("internal/plan", "TestAThirdWayThatALinksRepairTakesForSecondsIsNoEvent"),
	"stories-on-lucky-seeds":     goTest("internal/plan", "TestStoriesHoldOnTwentySeeds"),
	"open-after-repair":          goTest("internal/plan", "TestALinkIsSeenMendedThoughALaterChangeKeepsItsPathsAway"),
	"listed-busy-host-goes-dark": goTest("internal/prober", "TestABusyHostThatIsTrackedByAPortIsNeverDark"),
	"listed-break-dated-late":    goTest("internal/plan", "TestAListedPathsBreakKeepsItsTimeThroughAnElection"),
	"rationing-host-goes-dark":   goTest("internal/prober", "TestTheFirstSilenceOfARationingHostIsNoBlackHole"),
	"pending-when-starved":       goTest("internal/plan", "TestAStarvedNewLeaderRulesOnChangesInTime"),
	"stays-checked-late":         goTest("internal/lab/eval", "TestNoPathOfASmallNetworkWaitsForBudgetAfter45Seconds"),
	"over-hop-cap":               goTest("internal/plan", "TestAnEventsFirstSecondsKeepToTheHopCap"),
	"rations-make-events":        score("knownissues/rationed.yaml", "false_events", 0, 3, 5, 6, 7),
	"foreign-target-in-total":    goTest("internal/server/query", "TestAnEventsTotalLeavesOutAForeignRoutesTarget"),
	"split-leaves-changes":       goTest("internal/plan", "TestAfterASplitAChangeNamesTheEventThatHasItsPath"),
	"lost-lane-no-event":         goTest("internal/igp", "TestAHiddenLinkThatLosesOneIPVersionIsAnEvent"),

	"moved-twice-missed":         goTest("internal/plan", "TestALaterEventFindsThePathsThatAnEarlierOneOnlyInfers"),
	"narrow-peering-late":        score("journal/bids/narrow.yaml", "reached_share", 1, 1),
	"shift-on-detour-unseen":     goTest("internal/plan", "TestAShiftOnADetourIsAlwaysShown"),
	"two-holes-one-event":        goTest("internal/plan", "TestHolesOnTwoBranchesOfOneASAreTwoEvents"),
	"used-hop-taken-for-failed":  goTest("internal/plan", "TestASiteThatIsStillInUseNeverPassesForFailed"),
	"repair-unwatched-for-days":  goTest("internal/plan", "TestAFailureThatWasMendedWhileItsOnlyProberWasAwayForDaysIsUndone"),
	"partial-repair-new-event":   goTest("internal/plan", "TestThePathsThatAPartialRepairLeavesAwayAreNoNewEvent"),
	"new-leader-gives-no-orders": goTest("internal/plan", "TestANewLeadersFirstDecisionDoesNotWaitForALargeAtlas"),
	"slow-server-next-in-line":   goTest("internal/lab/chaos", "TestWhoTakesOverBesideASlowServerWasNextInLine"),
	"list-of-events-times-out":   goTest("internal/alert/impact", "TestAPageOfEventsIsAnsweredInTimeIfEachOfThemIs"),
	"small-failure-unseen":       goTest("internal/plan", "TestASmallFailureOnALargeOpenEventsPathsIsShown"),
	"long-link-stays-slow":       goTest("internal/quality", "TestALongLinkEndsByItsRepairThoughItsWaysAreNew"),
	"fault-only-an-update":       goTest("internal/alert/oncall", "TestEachOfTwoPortsThatOutlastTheirWindowsPages"),
	"two-windows-one-router":     goTest("internal/alert/oncall", "TestTwoPortsThatAreDownAsPlannedPageNobody"),
	"aggregate-called-foreign":   goTest("internal/alert/oncall", "TestACustomersAggregateIsNotForeign"),
	"slow-link-blamed-early":     goTest("internal/quality", "TestFewProbesBlameNoHealthyLink"),

	"hidden-link-lacks-dark-paths": goTest("internal/server", "TestAHiddenLinksEventHasThePathsThatWentDarkBeforeTheIGPNoticed"),
	"hidden-fault-two-events":      goTest("internal/server", "TestAHiddenFaultThatShowsOnSomePathsIsOneEvent"),

	"work-pages-beside-a-change":  incident("shift-with-work", "shift-after-work", "shift-with-work", "shift-with-work"), // a race, which one play in seven misses
	"alert-outlasts-rations":      incident("default-rations-udp", "default-rations"),
	"some-prefixes-expose-nobody": goTest("internal/server/query", "TestABranchThatDropsSomePrefixesExposesTheOtherPathsToThem"),
}

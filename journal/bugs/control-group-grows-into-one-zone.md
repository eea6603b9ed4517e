# The control group grew into one zone

- **Found by** an independent tester of the operator's tools.
- **Symptom.** After two nodes were added to one of three zones, that zone's outage stopped the site.
- **Cause.** From five nodes on, the control group had five members, wherever they were.
- **Fix.** With three or more zones, it has five only if no zone needs to hold three. Dead nodes do not count, nor spare ones that are full or down; testers found both missing in earlier fixes. The rebalancer shrinks the group of an affected site.
- **Cost.** Such a site's control group survives the failure of one member instead of two.
- **Test.** `PlacementTest.controlGroupGrowsOnlyIfNoZoneGetsItsMajority`, `fullSpareNodeGivesNoZoneTheMajority` and `replacingADeadControlMemberGivesNoZoneTheMajority`.

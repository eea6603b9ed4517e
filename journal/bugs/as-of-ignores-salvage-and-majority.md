# `as_of` claimed writes after two fast clocks, and before a rejoin

- **Found by** an independent check of [the arguments that neither had a fix](as-of-claims-too-much.md).
- **Symptoms.** If two sites' clocks had been fast, each claimed the other's writes of a later split. A rebuilt site's time covered the writes that only its salvage held.
- **Cause.** Only the sender's and the recipient's clocks bounded a time. A new incarnation's times counted once no site had more of its predecessor.
- **Fix.** A coordinator also subtracts the lead of its clock over those of most sites, if that exceeds a second. It ignores a site's own times while another incarnation of that site is not retired. A rejoin retires it.
- **Cost.** After a rebuild, `as_of` stands still until the retirement. `lag_ms` does not, unless the site is reached only through a relay.
- **Tests.** `AsOfTest.twoFastClocksAmongFiveClaimNoWriteOfALaterSplit` and `rebuiltSiteClaimsNoSalvagedWriteBeforeTheRejoin`. Two other tests now retire the old incarnation before they expect the time to advance. An independent check found that `rebuiltSiteClaimsNoWriteThatOnlyAThirdSiteHolds` then passed without the check of completeness, so it now asserts `lag_ms` too, and fails without it. `lateEpochOfFastClockClaimsNoLaterWrite`, which that check also doubted, fails once the clocks no longer bound a time.

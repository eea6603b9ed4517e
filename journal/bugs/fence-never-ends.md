# A rejoin waited forever for a diverged site

- **Found by:** The simulator, with seed 70913818 at `69b58546`.
- **Symptom:** `site.fence` kept naming one site as pending.
- **Cause:** That site had admitted the rolled-back site's new branch, and the others had staged the lost one. The divergence was real, but the
  operator had not seen it, and the fence did not report it. Not comparing fenced actors was rejected: the others would admit their staged branch
  under the other one's epochs.
- **Fix:** The fence names the diverged sites, and `rejoin` fails with the instruction to salvage them too. Either side may now be salvaged.
- **Cost:** None.
- **Test:** `SiteRecoveryTest.rejoinNamesTheSitesThatHoldAnotherBranch`

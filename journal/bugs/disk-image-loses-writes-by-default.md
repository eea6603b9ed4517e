# By default, a machine that returned from a disk image lost writes

- **Found by** a review of the known limits.
- **Symptom:** While the other holder of a write was down, the restored node formed a majority without that write. Tests asserted the loss.
- **Cause:** Only the optional `start_unconfirmed: after_reboot` told such a start from one after a crash.
- **Fix:** That value is the default. A partition then waits if one node has rebooted while a second is down, so the operator can confirm a disk with a file. A request would not do, because its authorization may need the missing majority. The confirmation is refused if the log's end is uncertain.
- **Cost:** After a power failure, a site with a dead node needs the operator. A restore without a reboot still looks like a crash, and its tests are expected to fail.
- **Test:** `DamagedSiteTest.rebootMakesANodeUnconfirmedByDefault`, `operatorConfirmsTheDiskOfANodeWhosePeerIsGone`, `GroupHostTest.operatorCannotConfirmALogThatMayHaveLostItsEnd`, `UndetectedRollbackTest.imageOrCloneThatStartsUnconfirmedLosesNoWrite`.

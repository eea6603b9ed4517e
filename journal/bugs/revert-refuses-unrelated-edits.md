# After a revert, writes that touched nothing restored got 412

- **Found by:** an independent tester of the reverts.
- **Symptom:** A revert restored `address.city`, and an open form that changed only `address.street` was refused. So was the unset of a field that another user had written since the read.
- **Cause:** `UnreadRevert` tested a form's whole input, and took every unread entry for the revert's.
- **Fix:** It compares an object member by member. A revert's existence entry holds the range of its dots (`RevertDots`), and only entries in such a range count.
- **Cost:** That entry has two more bytes. A record keeps one for each earlier revert of which a value remains, and the next revert removes the others.
- **Tests:** `RevertScenarioTest.refusesOnlyTheFormsThatChangeARestoredMember`, `refusesOnlyTheUnsetsOfFieldsThatARevertHasRestored`.

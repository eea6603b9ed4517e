# Removing an object's only exported member hid its other members

- **Found by** an independent tester of the clients.
- **Symptoms:** `address` displayed `{}`, or lost its postcode with `--replace`.
- **Cause:** The remaining `{}` was written as a value.
- **Fix:** In an exported row, `{}` over a stored object means that the exported members are absent.
- **Cost:** None known.
- **Test:** `ImportedRowTest.removedMemberLeavesUnselectedMembers`.

# One wiped disk and one garbled sector stopped a site whose first nodes were replaced

- **Found by** the simulator (seed 70955850), and reproduced on processes by an independent tester of the known bugs.
- **Symptom:** all three nodes ran, but the site had no coordinator.
- **Cause:** the vote of the node with the garbled sector counts only if the wiped node abstains. That needs the layout, which the wiped node requested only
  from its configured nodes, all of which were gone. Only a coordinator sent it unasked.
- **Fix:** without a coordinator, `LayoutAdvertiser` sends the layout to silent control members, if a majority has answered in the last 10 s. That condition
  keeps a single forgotten process from handing its layout to a rebuilt site.
- **Cost:** a few more messages a second while there is no coordinator.
- **Test:** `DamagedReplicasTest.wipedFounderAbstainsAfterTheOtherFoundersWereReplaced`.

# A value returned that no site had kept

- **Found by:** `LiveValuesPropertyTest`, in 10 of 3,000 seeds, once its model required a reason for each value that returns.
- **Symptom:** Site A discarded a value of `lab.result`, and kept its object. Site B discarded that object. After the merge, the value was listed in a conflict again.
- **Cause:** A resolution kept all that it observed and did not discard itself, also what its site had discarded at an ancestor or a descendant.
- **Fix:** A resolution names those entries as ignored, and neither keeps nor discards them.
- **Rejected:** Discarding them at both levels. An opposite discard of the object would then not restore its members.
- **Cost:** About 15 bytes per such write in a resolution, in format version 3. Stored resolutions keep their meaning.
- **Tests:** `ObjectConflictTest.memberThatBothSitesDiscardedStaysDiscarded`, `LiveValuesModel.mayRestore`.

# Reverts amid forms and resets differed from the model

- **Found by** the developers, with more seeds of `RevertPropertyTest`. Of 20,000 seeds each, 2, 3 and 5 failed its checks of two jobs, of repetitions and of concurrent edits.
- **Symptom:** A conflict had a number that a repeated revert removed (seeds 6531, 6539 and 7217).
- **Cause:** An early revert had restored only another job's increments. A later one added removed increments to that assignment, so it no longer looked empty once that job was reverted.
- **Fix:** A revert removes an assignment without a number of its own if another one has all its uncancelled increments (`RestoredAmount.isAbsorbed`).
- **Cost:** None.
- **Test:** `RevertSeedTest.repeatedRevertsOfTwoJobsAmidFormsChangeNoConflict`.

The other seeds were traced, and differ from the specification. No fix was tried.

- **370:** An early revert turned the bases of a conflict into assignments. A later form leaves those in conflict, whereas it would have replaced the bases. The displayed number is right.
- **6460:** A user's form read a restored assignment while another job's revert replaced it. The form's base has no effect beside an assignment, so the increments that it had read are gone. The counter is reported as `kept`.
- **4259:** A form read the job's assignment, and so replaced an overruled base that the concurrent revert relied on. Keeping such bases would change the write of every form.

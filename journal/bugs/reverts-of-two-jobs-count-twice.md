# The reverts of two jobs counted a user's increments twice

- **Found by** an independent tester of the data types.
- **Symptom:** a user and a job saved forms of a counter while a second job removed it in another site. The reverts of the first and then the second job gave 202 instead of 102.
- **Cause:** the first revert converted the user's base into an assignment of the removed increments, which did not name them. The second revert added them again.
- **Fix:** that assignment includes floors for the removed increments that its base sums.
- **Second fix:** a floor includes its run from the start, so it missed a partly removed run. [Terms](revert-shields-other-jobs-increments.md) have replaced those floors.
- **Test:** `SplitFormRevertTest.revertsOfAFormAndOfAConcurrentRemovalCountEachIncrementOnce`.

# A rolling restart moved a long poll to another site

- **Found by** a second independent tester of the clients.
- **Symptoms:** The feed ended with an invalid cursor.
- **Cause:** The time for which a healthy node held the poll counted as an outage. A repeated poll also waited its whole time again.
- **Fix:** A poll that was held for over 6 s counts as service, and a repeated one waits for the remaining time.
- **Cost:** None known.
- **Test:** `FailoverTest.staysInSiteThatHeldItsLongPollBetweenFailures`.

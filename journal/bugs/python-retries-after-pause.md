# A suspended Python client applied its write twice

- **Found by** an independent tester of the clients.
- **Symptoms:** A process that was stopped for 22 minutes during a backoff sent its write again.
- **Cause:** The deadline was checked before the backoff, and only on the monotonic clock, which stops in a suspended machine.
- **Fix:** Each attempt checks the deadline after it has connected. The deadline also ends after 8 minutes on the wall clock.
- **Cost:** A step of the wall clock by 8 minutes ends the running retries.
- **Test:** `test_write_is_not_resent_after_a_pause`.

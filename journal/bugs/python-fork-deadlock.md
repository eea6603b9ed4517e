# A forked Python process deadlocked

- **Found by** an independent tester of the clients.
- **Symptoms:** About 2% of the children of a threaded client hung in a request.
- **Cause:** A fork copied a lock while another thread held it.
- **Fix:** Each process has its own locks.
- **Cost:** One `getpid` for each acquisition and release.
- **Test:** `test_child_process_inherits_no_held_lock`.

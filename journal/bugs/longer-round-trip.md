# A longer round trip throttled the streams for good

- **Found by** an independent tester of the core.
- **Symptom:** after a link's round trip rose from 80 to 480 ms, a site replicated 0.67 MiB/s, and its lag passed 5 minutes.
- **Cause:** a window measured its queueing delay against the least round trip of its whole life.
- **Fix:** after 10 s at its minimum with too high a delay, it takes the present round trip as the least, if that is at most 2 s.
- **Cost:** on a link that stays saturated, senders can take each other's queue for the path, which raises the delay to about 2 s at most. That is unmeasured.
- **Test:** `SendWindowTest.windowRecoversOnALongerPath`.

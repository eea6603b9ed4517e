# `as_of` was wrong for epochs that arrived late

- **Found by** an independent tester of the [first fix](as-of-claims-too-much.md): one case on real processes, and two from the code.
- **Symptoms:** an epoch from a fast clock that arrived after a split claimed all writes up to its admission. A catch-up did not advance `as_of`.
  After two rebuilds in one split, the third incarnation claimed the writes of a second that this site had never seen.
- **Cause:** an epoch's time is all that a late receiver knew, and a clock that was 5 s fast looks like an epoch that was made 5 s later. A catch-up
  brings no epoch's time. The check for former incarnations covered only the known ones.
- **Fix:** each coordinator sends its own `as_of` with its vector, less the most by which its clock can be ahead of the recipient's. The recipient adopts a site's
  time once it has the same epochs of that site. A site's claim about itself counts only after all sites were heard, which the control group now stores.
- **Cost:** `lag_ms` is higher by the link's one-way delay, and falls only at the end of a replay. Peer updates, the control group's row and its commands each have a new part.
- **Limit:** `as_of` can still claim too much if both sites' clocks were fast.
- **Test:** `AsOfTest`.
- **Too cautious**, by a tester's reading of the code: a site that is rebuilt while another is down has no `as_of` or `lag_ms` for its only reachable peer, and a relay with a
  fast clock holds back the times that it passes on.

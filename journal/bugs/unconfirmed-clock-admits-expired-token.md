# A slow clock admitted an expired token before its node knew the site's time

- **Found by:** an independent tester of the history.
- **Symptom:** Two of three nodes started, and one clock was 40 days slow. That node accepted a rotated token after its grace period.
- **Cause:** Until the confirmation, tokens were checked against the node's own clock alone.
- **Fix:** They are checked against the median of the clocks that the node has heard, or the later of two.
- **Cost:** If the wrong one of two clocks is fast, both nodes refuse tokens early. No rule can avoid both errors: a node that is slow beside a right one sees the same two times as a right one beside a fast one. The refusal is therefore [retryable](disagreeing-clocks-refuse-valid-requests.md).
- **Tests:** `SiteClockTest.slowUnconfirmedClockExtendsNoToken`, `fastClockAmongThreeUnconfirmedOnesExpiresNoToken`.

# A step of the coordinator's clock made its site `catching_up`

- **Found by** a review of the uses of wall clocks.
- **Symptom.** After the clock advanced by 30 s, a healthy site told its clients that it was catching up.
- **Cause.** The coordinator took the wall time since the last epoch for the length of an outage.
- **Fix.** A coordinator that has seen the epoch advance within 10 s of its monotonic clock reports no outage.
- **Still open.** A new coordinator has only the wall time in its predecessor's epoch.
- **Failed attempts.** None. The site's clock would not help, because it tolerates a minute.
- **Cost.** None.
- **Test.** `OutageScenarioTest.stepOfTheCoordinatorsClockIsNoOutage`.

# 110 forbidden requests deleted a node's audit log

- **Found by** an independent tester of security.
- **Symptom.** A `count` token sent administrative requests with a `name` of 15 MB. After 27 s, all earlier events were gone.
- **Cause.** Events copied unvalidated arguments, and all keys of a forbidden multi-get or bulk. The queue was bounded by keys, not bytes.
- **Fix.** An argument is recorded only if it is valid. The keys of forbidden requests have a quota per token. Long keys weigh more in the queue.
  Another tester then did the same with a `read` token and 160 multi-gets of long absent keys, so those share the quota.
- **Cost.** Beyond the quota, such keys are counted, not listed. All others are recorded, so enough permitted requests still use up the log.
- **Test.** `GatewayTest.boundsTheAuditEventsOfForbiddenRequests` and `boundsLongAbsentKeysButListsEveryReturnedOne`.

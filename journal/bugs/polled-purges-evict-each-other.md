# Polling over 1,024 keys of a copy never ended

- **Found by** an independent tester of erasure.
- **Symptom.** A client asked in turn for the status of 1,100 keys of one shard in a dropped copy. All stayed `purging`, and the shard kept purging.
- **Cause.** The shard remembered the last 1,024 requests, so each was evicted before its next poll.
- **Fix.** A request is evicted only once it was answered with `purged`, or was not polled for 5 minutes. Otherwise the new one waits.
- **Cost.** 1,024 abandoned requests delay further ones by up to 5 minutes.
- **Test.** `PurgeQueueTest`.

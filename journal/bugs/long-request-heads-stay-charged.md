# Answered requests with long heads closed other connections

- **Found by** an independent tester of resource limits, from the code.
- **Symptom.** Idle connections whose last request had a long head, such as a large `If-Match`, filled the quota of request heads, and the node closed the oldest.
- **Cause.** A head stayed charged until the next one, although only its token was retained.
- **Fix.** The response releases all but the token.
- **Cost.** One map operation per response; not timed.
- **Test.** `HttpConnectionTest.answeredRequestsWithLongHeadsCloseNoConnection`.

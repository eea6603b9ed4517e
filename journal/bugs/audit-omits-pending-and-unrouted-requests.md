# The audit log omitted pending writes, and requests without a route

- **Found by** an independent tester of the clients.
- **Symptom.** An erasure that waited for a majority when its node crashed was applied without an event. An unknown path or an oversized body left none either.
- **Cause.** Only bulks were recorded while they ran, and only errors of the parser counted as `unparsed`.
- **Fix.** Every running request that can change something is recorded within 250 ms, and so is each refusal of a known token before parsing, except `overloaded`.
- **Cost.** Twice as many flushes, and a second event for writes that take over 125 ms. It was not timed alone.
- **Tests.** `GatewayTest.auditsWriteThatIsStillRunning` and `ServerTest.auditsUnroutedAndOversizedRequests`.

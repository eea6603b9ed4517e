# A feed that changed its site kept lost writes without notice

- **Found by** an independent review of the journal.
- **Symptom:** a consumer's copy kept the writes that a lost site had delivered but never replicated, and differed from every site for good.
- **Cause:** a cursor held only a lower bound of what its consumer had received.
- **Fix:** it also holds an upper bound: the site's vector after the last nonempty page. It expires once a retired incarnation's final epoch is below that. No site can name the lost keys, so only a reload corrects the copy.
  Until the retirement, the writes may still arrive, and the feed continues.
- **Cost:** in a cluster of several sites, each nonempty page waits for a shared read of the register, and a cursor has about 8 more bytes for each incarnation.
  A consumer that was busy when its site was lost usually reloads at the retirement. A cursor of 0.3.0 has no bound until its next nonempty page.
- **Test:** `FeedScenarioTest.retirementExpiresOnlyTheCursorThatHasDeliveredALostWrite`.

# A restore suspended valid tokens, and a stopped site confirmed a revoked one

- **Found by** independent testers of security, recovery and the operator's tools.
- **Symptom.** `backup restore` suspended the token that ran it. A healthy site answered valid tokens with 401 for a second. A site that had been stopped since
  before a token's creation lifted its suspension, although it was revoked.
- **Cause.** The backup's vector decided who suspends and who confirms. It says nothing about which tokens a site held.
- **Fix.** A restore suspends only tokens that its site lacks. Each site lists the tokens that it accepts in a system record. A suspension arrives before the
  restored credential, so a listed token came from elsewhere: the site ignores the suspension and deletes it.
- **Cost.** One more system write per site after each change of tokens. A token that a site received under about 2 s before the suspension stays suspended. A
  stopped site still confirms a token that it held, since it would accept it anyway.
- **Test.** `CatalogScenarioTest`: `restoreSuspendsNoTokenThatItsSiteHolds`, `siteThatHeldATokenConfirmsItWithoutEverRefusingIt` and
  `siteThatNeverHeldATokenDoesNotConfirmIt`.

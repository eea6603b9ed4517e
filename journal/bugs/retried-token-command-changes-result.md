# A retried revocation got another result

- **Found by** an independent tester of the tokens.
- **Symptom.** A retried revocation returned the name alone, and its first attempt also the role and tables.
- **Cause.** The result was derived from the catalog, which no longer held the token.
- **Fix.** It is derived from the request.
- **Failed attempt.** The same for a creation that is retried after its revocation. That would report success for a creation that had lost a race for the name,
  so such a retry [fails](retry-denies-applied-catalog-change.md), and changes nothing.
- **Cost.** A revocation returns only the name. Its other members were never documented.
- **Tests.** `CatalogFreshnessTest.retriedRevocationGetsItsFirstResult` and `retriesChangeNothingAfterTheNameIsReused`.

# The command line could apply a write twice

- **Found by** an independent tester of the clients.
- **Symptoms:** `--timeout 3600` retried an increment after its key had expired. With URLs of two sites, a retry could go to the second, and
  `erasure-status` asked only one.
- **Cause:** Retries had no limit of age, and all URLs were assumed to be of one site.
- **Fix:** A change of unknown outcome is retried for at most 5 minutes. With several URLs each node names its site before it gets a change, and
  commands for all sites group the URLs by site.
- **Cost:** One status request per node that is used.
- **Test:** `ApiClientTest.writeIsNotResentAfterItsKeyMayHaveExpired`, `ApiClientTest.writeOfUnknownOutcomeIsNotSentToAnotherSite`,
  `ImportedRowTest.erasureStatusAsksTheSiteOfEachUrl`.

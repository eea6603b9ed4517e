# A rejoin test found a token valid instead of suspended

- **Found by** a run of all tests on a busy machine.
- **Cause.** The test's set-up. A heal delivers what was sent on a cut connection, even after its sender has been wiped. Another site then had the token
  before the rejoin, and rightly accepted it. With 4 s between the heal and the rejoin, the test failed in both of two runs.
- **Wrong guess.** A suspension that had not replicated yet.
- **Fix.** The test restarts the site after the cut, so that its writes enter no connection. Its assertions are unchanged. With the same 4 s, both of two runs passed.
- **Cost.** One restart in the test.
- **Test.** `RecoveryTest.rejoinMergesEverySalvageInItsDirectory`.

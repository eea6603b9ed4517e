# A certificate that arrived before its validity was never loaded

- **Found by** an independent tester of security.
- **Symptom.** The node warned once and kept the old certificate.
- **Cause.** The reloader remembered the files' contents before loading them, and retried only changed files.
- **Fix.** It remembers them after a successful load.
- **Cost.** Invalid files are parsed every 2 s.
- **Test.** `CertificateTest.loadsCertificateOnceItBecomesValid`.

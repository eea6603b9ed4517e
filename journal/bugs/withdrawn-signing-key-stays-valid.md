# A withdrawn signing key stayed valid

- **Found by** independent testers of the libraries and of reports.
- **Symptom:** JWTs of a withdrawn key got 200 while the provider's set had one unsupported key, was empty, or arrived a byte at a time. JWTs of the new key got 503 or no response.
- **Cause:** each of these counted as a failed fetch, which keeps the former keys. The library's timeout applied to each read, and one thread fetches. A failed save also left the withdrawn key in the file.
- **Fix:** any document with an array `keys` replaces the keys, and each entry is parsed alone. The JDK's HTTP client fetches both documents under one deadline of 4 s. A failed save deletes an outdated file. An alert reports stale keys.
- **Cost:** a provider that publishes an empty set by mistake signs out all users until it corrects that.
- **Test:** `IdentityProviderTest`: `unusableEntryDoesNotBlockARotation`, `emptyKeySetWithdrawsTheLastKeyAlsoAfterARestart` and `endlessResponseDelaysOnlyItsOwnFetch`.

# A rebuilt site refused a keep because of a retired site

- **Found by** an independent tester of the recovery fixes, who also wrote the fix.
- **Symptom:** a restored site, and one that it had filled, [refused `keep`](keep-hides-delete-after-recovery.md) after catching up with every running site, until `site retire` was repeated.
- **Cause:** a rebuilt site inherits the closed incarnations of a site, but not its retired flag.
- **Fix:** once it has caught up with a synced site, it no longer waits for a site whose incarnations are all closed.
- **Cost:** none. If every running site was restored, `site retire` must still be repeated.
- **Test:** `RetiredSiteKeepTest`.

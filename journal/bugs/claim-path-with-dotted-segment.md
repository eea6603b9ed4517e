# A claim's path could not have a dot in a segment

- **Found by** an independent tester of the libraries that Curie uses.
- **Symptom:** With `resource_access.curie.example.org.roles` as `groups_claim`, no user had a group.
- **Cause:** The path was split at every dot.
- **Fix:** Each prefix is tried as a member's name, the shortest first.
- **Cost:** None.
- **Test:** `IdentityProviderTest.segmentOfAClaimsPathMayHaveDots`.

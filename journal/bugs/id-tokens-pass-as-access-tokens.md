# ID tokens and sender-constrained JWTs passed as bearer tokens

- **Found by** an independent tester of the libraries that Curie uses.
- **Symptom:** a JWT with `cnf` got 200 without a proof, and so did an ID token whose client id was the audience. An unverified `email` named the user in the audit log.
- **Cause:** only the header's `typ` and the registered claims were checked.
- **Fix:** `TokenKind` refuses `cnf`, the marks that Keycloak and Cognito give other tokens, and a `nonce` or hash claim without any claim of an access token. `sub` replaces an unverified claim; refusing it would have locked out users whom an administrator created. An ID token without any mark cannot be told from an access token, except by its audience.
- **Cost:** applications that sent an ID token must send the access token.
- **Test:** `IdentityProviderTest.acceptsOnlyBearerAccessTokens` and `unverifiedEmailDoesNotNameTheUser`. No real provider was tried.

# The Java client changed the types of two values

- **Found by** an independent tester of the clients.
- **Symptoms:** A Jackson text node was stored as `[]`, and a `Set` inside a form's map as a register.
- **Cause:** Every `JsonNode` is an `Iterable`, and only a whole input has a type.
- **Fix:** Only a `Collection` becomes an array. `setAll` saves a map with a new set member by member; where that could differ from the map, it is
  refused.
- **Cost:** Programs must copy other iterables to a list, and give `Update.Builder.form` nested sets by dotted names.
- **Test:** `CurieClientTest.refusesIterableThatIsNoCollection`, `CurieClientTest.setInsideMapOfFormNeverBecomesRegister`.

# The Java client changed the types of two values

- **Found by** an independent tester of the clients.
- **Symptoms:** A Jackson text node was stored as `[]`, and a `Set` inside a form's map as a register.
- **Cause:** Every `JsonNode` is an `Iterable`, and only a whole input has a type.
- **Fix:** An iterable of its own type is refused; refusing all but collections broke working programs. `setAll` saves a map with a new set member by
  member; where that could differ from the map, it is refused.
- **Cost:** `Update.Builder.form` cannot tell whether a nested set exists, so programs must give it by a dotted name or as a `List`.
- **Test:** `CurieClientTest.refusesTreeNodeButNoOtherIterable`, `CurieClientTest.setInsideMapOfFormNeverBecomesRegister`.

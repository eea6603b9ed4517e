# The Java client changed the types of two values

- **Found by** an independent tester of the clients.
- **Symptoms:** A Jackson text node was stored as `[]`, and a `Set` inside a form's map as a register.
- **Cause:** Every `JsonNode` is an `Iterable`, and only a whole input has a type.
- **Fix:** An iterable of its own type is refused; refusing all but collections broke working programs. A form's input lists the paths of its nested sets.
- **Failed attempt:** The client alone cannot tell whether a nested set exists, so it refused some. A tester showed that this broke programs for the release.
- **Cost:** Such an input has a new tag, which a site of an earlier release refuses.
- **Test:** `CurieClientTest.refusesTreeNodeButNoOtherIterable`, `setInsideMapOfFormNeverBecomesRegister`, `ProtectedWriteScenarioTest.setInsideAnObjectOfAFormIsASet`.

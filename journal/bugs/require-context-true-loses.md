# A concurrent `require_context: false` beat `true`

- **Found by** an independent tester of the data model.
- **Symptom:** in a split, one site turned safe writes off and another declared them on. After the heal they were off.
- **Cause:** a declaration that equaled the site's definition wrote nothing.
- **Fix:** an explicit `true` is always written. `CatalogScenarioTest.unchangedDefinitionsUndoNoConcurrentChange` expected the opposite of
  the manual, and now declares its table without the setting.
- **Cost:** one write per such declaration.
- **Test:** `DefinitionOrderTest.explicitRequireContextDefeatsConcurrentRemoval`.

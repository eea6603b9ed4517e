# A request that waited through a heal kept its token's old permissions

- **Found by** an independent tester of the [fixes for other sites' restrictions](remote-restriction-follows-its-effects.md).
- **Symptom.** A request waited in a cut-off site for the `Curie-After` of a write that followed its token's revocation. After the heal, an administrative request still ran,
  and could create an admin token. A write also ran if its token had been created again with role `read`.
- **Cause.** Only writes were checked again after the wait. That check, and the one before a read's response, tested only that the token existed.
- **Fix.** `RequestGateway.startOperation` checks every request, [the coordinator's included](coordinator-operations-ignore-versions.md), after its wait for versions or the first sync. All repeated checks use the current role, tables and fields,
  which also filter a read's response.
- **Cost.** One more lookup of the token per request. Not measured.
- **Tests.** `RemoteDefinitionTest.administrationIsCheckedAgainAfterItsVersionArrives`, `GatewayTest.writeThatALostPermissionHasStoppedIsForbidden` and `resultOfReadNeedsTheCurrentPermission`.

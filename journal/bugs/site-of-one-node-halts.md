# A site of one node halted with a division by zero

- **Found by** an independent tester of the core.
- **Symptom.** A hand-written configuration with one node passed validation, and the node halted with `/ by zero`.
- **Cause.** Only the first layout checked the number of nodes, and the poll for that layout ran before it.
- **Fix.** A server refuses a site of fewer than three nodes before it opens its data directory. Only `curie dev` may [run one](../one-node-sites.md).
- **Cost.** None.
- **Test.** `SmallSiteTest`.

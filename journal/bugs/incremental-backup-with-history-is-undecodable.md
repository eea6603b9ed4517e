# An incremental backup with history could not be decoded

- **Found by** three independent testers of the backups and the history.
- **Symptom.** `backup create` exited with 0, and `verify` and `restore` failed with `stamp has the unknown actorIndex=0`. It took one history row whose dot the parent covers: any whole-partition read, or rows that were fetched after a heal. The rejoin of a second salvage failed too, because it takes such a backup.
- **Cause.** `RecordDiff` sent the row in full, but removed its actor from the frontier that its stamp refers to. The encoder wrote -1 for the unknown actor, which also overwrote the sequence. Nothing read a new backup. The simulator's check joined diffs without encoding them.
- **Fix.** A history row keeps its frontier, and the encoder throws for an unknown actor. `BackupValidator` reads each new backup and salvage, and an incremental one that fails is replaced by a full one.
- **Existing backups.** `Version4HistoryDiff` takes the dot from the parent's row, or else from the write itself and the salvage actors that the parent covers. The file's digest confirms the choice.
  It can be wrong only for a row that the parent lacks, from the second branch of a rolled-back site after its rejoin, because two actors then cover its sequence. So `backup list` verifies each chain of that format that follows a rejoin.
- **Cost.** `create` reads the whole chain once more, after it has released its pin. Assistants do not share that work.
- **Tests.** `HistoryDiffTest`, `BackupRoundTripTest.everyBackupOfARandomChainRestoresItsState`, and `ReleasedBackupTest`, whose fixture release 0.3.0 wrote.

# Generated keys merged two patients

- **Found by** trying release 0.2.0 as a registry would.
- **Symptoms:** Two files with different columns were imported with `--generate-keys lab-`. Both imports exited with 0, and `lab-1` held one patient's name and another's result.
- **Cause:** A row could add fields to an existing record. That is right for a key from the file, which names a case, but a row's number names nothing.
- **Fix:** A generated key only creates, with `require: absent`, which also orders concurrent imports. An existing record must equal the row, so a repeated import is still `unchanged`.
  A precondition holds only within a site, so `GeneratedKeySpace` gives each prefix to one site: the one that it names before a colon, or else the first.
- **Options for several sites,** compared by reasoning only:

  | Option | Why not |
  | --- | --- |
  | Ask the other sites whether the prefix is free | It fails in a split, and two imports can ask at once. |
  | Put the site's name into the key automatically | One file in two sites silently duplicates every patient. |
  | Put a digest of the row into the key | A corrected file silently duplicates patients, and the audit log would hold digests of their data. |
  | Write a digest into a field, which would conflict | The patients are still merged, and every record gains a field. |

- **Cost:** A corrected file no longer updates its records; an edited export does. Imports outside the first site need another prefix. Two patients whose rows are equal in every field and have the same number still count as one.
- **Tests:** `GeneratedKeysTest`, `UneditedValuesTest.keyPrefixChangesNoRecordOfAnEarlierReleasesPrefix`.

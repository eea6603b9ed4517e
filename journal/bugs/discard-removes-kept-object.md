# A discard removed the object that it kept

- **Found by:** an independent tester of the data model.
- **Symptom:** After opposite discards of two addresses, and a discard inside one, discarding the other removed both.
- **Cause:** A new resolution repeated an overruled discard for every write that had any suppressed entry, even one that a nested resolution suppressed.
- **Fix:** It merges the field's own resolutions alone, and repeats exactly that result. Logged discards of format version 2 replay through
  `Version2Resolution`.
- **Cost:** A discard decodes the whole record once more. Not measured.
- **Tests:** `ObjectConflictTest.discardDoesNotRepeatAnOverruledOne`.

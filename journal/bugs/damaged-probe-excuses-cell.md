# An import wrote damaged cells although their row's probe showed the damage

- **Found by** an independent tester of the clients.
- **Symptom:** After a program had misread or transliterated an unedited export, the import wrote `Strasse` for `Straße`, garbled `Łódź`, and cleared `Иван Петров`. In ISO-8859-5, `Ґанок` became `анок`.
- **Cause:** A damaged probe did not reject a cell, which still had to equal one of the modelled losses. The probe covered only 21 encodings.
- **Fix:** Beside a damaged probe, a cell that lacks any of its exported non-ASCII characters is rejected, also if it is empty, unless unedited cells of its row have them. A new U+FFFD or C1 control character is rejected without a probe too. The probe covers 50 encodings, and the loss of supplementary characters such as emoji. One that ends with white space gets a final separator, so that stripping the cell's padding does not damage it.
- **Cost:** In a row that an encoding has damaged, a real edit that removes such a character is rejected too. A loss in yet another encoding can still leave the probe intact.
- **Tests:** `EditedCellsTest.anyLossBesideADamagedProbeIsRejected`, `lossInARarerEncodingIsRejected`, `lossOfSupplementaryCharactersIsRejected`, `undefinedBytesShowDamageWithoutAProbe` and `probeOfWhiteSpaceIsNoPadding`.

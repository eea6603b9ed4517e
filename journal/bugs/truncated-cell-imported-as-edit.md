# A truncated text replaced the stored one

- **Found by** an independent tester of the clients.
- **Symptoms:** A text that was cut at 32,767 characters was written if the cut followed a space, or the text started with `-`.
- **Cause:** The length was tested after the cell had lost its padding and its apostrophe.
- **Fix:** Any changed cell of at least 32,000 characters is rejected if the exported text reached the limit. A cut at 255 characters has a trait of its own.
- **Cost:** Six bytes in `_base` for each text of over 255 characters.
- **Test:** `EditedCellsTest.cellThatIsTruncatedAtASpaceOrWithItsEscapeIsRejected`.

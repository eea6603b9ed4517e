# An import split a tab-separated file at the commas in its cells

- **Found by** an independent tester.
- **Symptoms:** `Lee, Ann<TAB>1980-02-01` was stored as `Lee` and `Ann<TAB>1980-02-01`, with exit code 0.
- **Cause:** If two separators split all rows regularly, `HeaderSearch` took the one with more cells, and then the comma.
- **Fix:** Such a file is refused, and `--separator` decides. A file of rejected rows always has the separator that follows its `_error`.
- **Cost:** A file that really has both readings needs the option, also if its name ends with `.tsv`.
- **Test:** `AmbiguousLayoutTest.fileThatTwoSeparatorsSplitNeedsTheOption`.

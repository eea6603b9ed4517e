# Tombstones made scans and drops time out

- **Found by** a black-box test that deleted all 150,000 records of a table during a split, and then read the table in every way.
- **Symptoms:** The first page of a scan took 5 s, and dropping the table gave no answer within 20 s. Release 0.2.0, whose first deletes left no tombstone, took 0.08 s and 1.1 s.
  Both clusters shared four cores, and ran without the optimizing compiler.
- **Cause:** A page ended only when it was full, so each retry read all tombstones again. The scan behind a drop asks for one record, and so loaded 128 KiB of the store for every two tombstones.
- **Fix:** A page ends after 16 rounds that stop at a tombstone, and batches double while they find tombstones. A drop whose first page is empty scans up to 32 segments at once.
  In one run on the same cores, without the second cluster, the first page took 0.4 s and the drop 3.5 s.
- **Open:** A drop, and each later list of the tables, still reads all of that table's tombstones until they are pruned. A count of each partition's records by table would answer in constant time.
- **Test:** `TombstoneScanTest`.

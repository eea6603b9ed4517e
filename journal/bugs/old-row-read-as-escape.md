# A row of an earlier release was read as an escaped one

After an upgrade from 0.2.0 or 480df3e4, every replica of a partition halted with `record has the unsupported version=0` as soon as it read a record that a catch-up had created. No release had this bug.

[Value files](../value-layout.md) marked a pointer with `00 01`, and escaped any other value that starts with zero by `00 00`. That assumed that no old row starts with zero.
But a catch-up stores a new record as an empty one followed by a prepared change, which starts with `00 00`, and the write-back leaves that row as it is. The reader stripped those two bytes.

Now only `00 01` has a meaning, and the escape is that marker with file number 0. In an old row it would be an empty record followed by a delta of one byte, which does not exist. `ValuePointerTest` has each kind of old row.

An independent upgrade of real processes during a heal found it. The project's tests could not: the disk images with catch-ups are of the simulator, whose store has no value files, and the sites of the RocksDB fixtures never got a record by a catch-up.

package io.curie.records;

/** Whether a {@link RecordStore#merge} has changed its record, and whether that is now erased. */
public record MergeResult(boolean isChanged, boolean isErased) {}

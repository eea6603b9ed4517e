package io.curie.shard.rpc;

import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What to count. */
@Encoded
public record CountQuery(
    IndexDefinition index,
    Where where,
    List<Grouping> groupings,
    @Nullable FieldPath aggregatedField) {}

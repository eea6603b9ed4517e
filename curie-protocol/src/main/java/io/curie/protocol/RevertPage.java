package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of a {@link RevertJob}. Only a null {@code cursor} marks the last page. */
@Encoded.Tag(121)
public record RevertPage(List<RevertResult> results, byte @Nullable [] cursor)
    implements Response {}

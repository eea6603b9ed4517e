package io.curie.protocol;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a read of the change feed selects.
 *
 * @param segment the part of the table; a cursor overrides it
 * @param fields the fields of each record, or null for all
 * @param allowsAnySite whether a cursor of another site continues here. The feed then repeats some
 *     changes, and a record can return to the older state that this site has.
 */
@Encoded
public record FeedOptions(
    ScanSegment segment,
    @Nullable List<FieldPath> fields,
    boolean omitsContext,
    boolean allowsAnySite) {
  /** Selects whole records of the whole table, in one site. */
  public static final FeedOptions DEFAULT =
      new FeedOptions(ScanSegment.WHOLE_TABLE, null, false, false);

  /** Selects one of {@code count} disjoint parts of the table, numbered from 0. */
  public FeedOptions withSegment(int index, int count) {
    return new FeedOptions(new ScanSegment(index, count), fields, omitsContext, allowsAnySite);
  }

  /** Selects the fields with these dotted names. */
  public FeedOptions withFields(String... names) {
    List<FieldPath> paths = Arrays.stream(names).map(FieldPath::parse).toList();
    return new FeedOptions(segment, paths, omitsContext, allowsAnySite);
  }

  /** Omits each record's context, for a consumer that does not write. */
  public FeedOptions withoutContext() {
    return new FeedOptions(segment, fields, true, allowsAnySite);
  }

  /** Sets {@link #allowsAnySite}. */
  public FeedOptions withAnySite() {
    return new FeedOptions(segment, fields, omitsContext, true);
  }
}

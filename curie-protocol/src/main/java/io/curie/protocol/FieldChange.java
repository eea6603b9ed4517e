package io.curie.protocol;

import java.util.List;

/**
 * What one write did to one field. The members of an object are listed separately.
 *
 * @param before the field's values before the write, the displayed one first; empty if it was
 *     absent or is a set
 * @param after like {@code before}, after the write
 * @param added the elements that the write added to a set
 * @param removed the elements that it removed
 */
@Encoded
public record FieldChange(
    FieldPath field,
    List<Value> before,
    List<Value> after,
    List<Value> added,
    List<Value> removed) {}

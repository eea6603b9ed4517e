package io.curie.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * Generates, at compile time, the class {@code TCodec} for a record or interface {@code T}, with
 * the static methods {@code encode(T, ByteWriter)} and {@code decode(ByteReader)}. The declaration
 * is the format: adding, removing or reordering components changes stored and wire bytes.
 *
 * <ul>
 *   <li>A record is its components in order. An interface is a {@link Tag} byte, then that record.
 *   <li>An integer is an unsigned varint, an enum is its ordinal in a byte, and a {@code Nullable}
 *       value follows a presence byte. Strings, arrays, lists and maps follow their length.
 *   <li>A record in the same file needs no annotation. A type with an irregular layout instead
 *       declares {@code encode(ByteWriter)} and a static {@code decode(ByteReader)}.
 * </ul>
 */
@Target({ElementType.TYPE, ElementType.PACKAGE})
public @interface Encoded {
  /** Names the first components of all subtypes, which precede the tag. */
  String[] header() default {};

  /** Lists the subtypes in other files of an interface that is not sealed. */
  Class<?>[] subtypes() default {};

  /** On a package, names an interface that cannot itself depend on its {@link #subtypes}. */
  Class<?> base() default Object.class;

  /**
   * Identifies a record among the subtypes of an interface. A record with an irregular layout
   * declares {@code encodeFields(ByteWriter)} and a static {@code decodeFields(ByteReader)}. With
   * several tags, {@code decodeFields} also receives the tag, and the first is written unless the
   * record declares {@code getTag()}.
   */
  @Target(ElementType.TYPE)
  @interface Tag {
    int[] value();
  }

  /**
   * Names the {@link FormatVersion} that introduced a record's {@link Tag}. Its sender must first
   * ask whether the receivers have that version; a simulated node without it fails to decode it.
   */
  @Target(ElementType.TYPE)
  @interface Since {
    int value();

    /** The new tags of a record that also has earlier ones. */
    int[] tags() default {};
  }

  /** Encodes a {@code boolean} as the second of its record's two {@link Tag}s, in no byte. */
  @Target(ElementType.TYPE_USE)
  @interface InTag {}

  /** Encodes an integer in its full width, big-endian. */
  @Target(ElementType.TYPE_USE)
  @interface Fixed {}

  /** Encodes an integer as a zigzag varint. */
  @Target(ElementType.TYPE_USE)
  @interface Signed {}

  /** Encodes an {@code int} of at least -1 as the varint of its value plus 1. */
  @Target(ElementType.TYPE_USE)
  @interface Biased {}

  /** Encodes a component, also if null, with the static methods of a hand-written codec class. */
  @Target(ElementType.TYPE_USE)
  @interface With {
    Class<?> value();
  }
}

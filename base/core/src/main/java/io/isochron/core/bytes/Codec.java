package io.isochron.core.bytes;

import java.lang.reflect.Type;

/**
 * Turns values of one type into bytes and back. Bytes that leave the process may be read by another
 * release, so they are {@link #versioned}, or {@link #inFormat} that of the file which holds them.
 */
public interface Codec<T> {
  void write(T value, ByteSink out);

  /** Reads one value, or throws {@code DAMAGED}. */
  T read(ByteSource in);

  default byte[] encode(T value) {
    ByteSink out = new ByteSink();
    write(value, out);
    return out.toArray();
  }

  default T decode(byte[] bytes) {
    return read(new ByteSource(bytes));
  }

  /** This versioned codec, for two clusters of which neither may take on the other's version. */
  default Codec<T> acrossClusters(int format) {
    return this;
  }

  /** This codec, always in one {@link Format}. */
  default Codec<T> inFormat(int format) {
    return new FormatCodecs.Fixed<>(this, format);
  }

  /**
   * As {@link #of}, but a value is in {@link Format#written}, and begins with a byte that says so.
   */
  static <T> Codec<T> versioned(Class<T> type) {
    return versioned(type, "a message");
  }

  /** The same, with the name that an error gives to a value of too new a format. */
  static <T> Codec<T> versioned(Class<T> type, String what) {
    return new FormatCodecs.Versioned<>(of(type), what);
  }

  /**
   * The codec that follows from a type's declaration.
   *
   * <p>A record is its components in order; an enum is its constant's name; a sealed interface is
   * the simple name of the record, then that record. Components may also be boolean, int, long,
   * double, their boxes, String, UUID, Instant, Duration, byte[], int[], long[], List, Set or Map,
   * and may be {@code @Nullable}. Sets and maps keep their order. So renaming or reordering any of
   * these changes a stored format. A component that is added to a stored record needs {@link
   * Since}.
   */
  static <T> Codec<T> of(Class<T> type) {
    return DerivedCodecs.of(type);
  }

  /** The same for the declared type of a component, which may be a list, a set or a map. */
  static Codec<Object> ofDeclared(Type type) {
    return DerivedCodecs.ofType(type);
  }
}

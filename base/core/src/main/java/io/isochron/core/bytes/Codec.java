package io.isochron.core.bytes;

/** Turns values of one type into bytes and back. */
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
}

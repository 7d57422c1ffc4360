package io.isochron.catalog.state;

import java.util.List;

/**
 * The secret part of a {@link TagSeal.Span}. It is never written to the catalog's history.
 *
 * @param spareBefore only keeps its place in the stored form, as does {@code spareAfter}
 * @param keys the root of a {@link SaltTree}, or nothing
 */
public record Salts(long spareBefore, List<Key> keys, int spareAfter) {
  /** With these nothing can be checked. */
  public static final Salts NONE = new Salts(0, List.of(), 0);

  /** A node of the tree, by its path of 0s and 1s from the root. */
  public record Key(String path, Octets secret) {}

  public static Salts of(Octets root) {
    return new Salts(0, List.of(new Key("", root)), 0);
  }
}

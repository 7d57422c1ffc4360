package io.isochron.catalog.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The secret part of a {@link TagSeal.Span}, which erasures change. No earlier form of it may
 * outlast an erasure, so it is never written to the catalog's history.
 *
 * @param floor the versions that ended up to here have lost their salts; 0 if none has
 * @param keys the nodes of a {@link SaltTree} from which all remaining salts follow
 * @param stubs what stands for the erased versions
 */
public record Salts(long floor, List<Key> keys, List<Stub> stubs) {
  /** With these nothing can be checked. */
  public static final Salts NONE = new Salts(Long.MAX_VALUE, List.of(), List.of());

  /** A node of the tree, by its path of 0s and 1s from the root. */
  public record Key(String path, Octets secret) {}

  /**
   * An erased version.
   *
   * @param ended the delta of the span that ended it, or 0 if none did
   * @param rank its place by key among the versions with the same {@code ended}
   * @param written its {@code sys_from}
   * @param writtenRank its place by key among those that this delta wrote, if that is in the span
   * @param remainder the digest of its line now, or null if the whole row is gone
   */
  public record Stub(
      long ended,
      long rank,
      long written,
      long writtenRank,
      Octets leaf,
      @Nullable Octets remainder) {}

  public static Salts of(Octets root) {
    return new Salts(0, List.of(new Key("", root)), List.of());
  }
}

package io.isochron.cold;

import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A store as one cluster's nodes read it. Where it holds nothing at all of that cluster, a missing
 * file is no sign of damage: the node is looking at an empty mount point, or at another bucket.
 *
 * @param copiedFile gives the file to touch if this node is a copy's, where the store is not; it
 *     may block
 */
public record ClusterStore(ColdStore store, UUID cluster, Supplier<Optional<String>> copiedFile)
    implements ColdStore {
  public ClusterStore(ColdStore store, UUID cluster) {
    this(store, cluster, Optional::empty);
  }

  public ClusterStore seenFromCopy(Supplier<Optional<String>> file) {
    return new ClusterStore(store, cluster, file);
  }

  /** Throws if this node may be a copy's, and so must not be the first to claim the store. */
  public void requireClaimable() {
    Optional<String> file = copiedFile.get();
    if (file.isPresent()) {
      throw SqlState.IO_ERROR.error(
          ("the cold store may belong to the cluster that this one was copied from, so this one only"
                  + " reads it; once it has a store of its own, or if the other is gone for good,"
                  + " touch %s and restart that node")
              .formatted(file.get()));
    }
  }

  /** Whether the store has some file or mark of the cluster's. */
  public static boolean isPresent(ColdStore store, UUID cluster) {
    AtomicBoolean found = new AtomicBoolean(!store.list(ColdName.markPrefix(cluster)).isEmpty());
    if (!found.get()) {
      store.forEach(
          ColdName.prefix(cluster), name -> found.compareAndSet(false, !ColdName.isProbe(name)));
    }
    return found.get();
  }

  public static void requirePresent(ColdStore store, UUID cluster) {
    if (!isPresent(store, cluster)) {
      throw SqlState.IO_ERROR.error(
          "the cold store cannot be reached: it shows none of this cluster's files here; mount it, correct cluster.yaml, or put the files back");
    }
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    try {
      return store.read(name, offset, length);
    } catch (IsochronException e) {
      if (e.state() == SqlState.DAMAGED) {
        requirePresent(store, cluster);
      }
      throw e;
    }
  }

  @Override
  public void put(String name, byte[] bytes, int length) {
    store.put(name, bytes, length);
  }

  @Override
  public long size(String name) {
    return store.size(name);
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {
    store.forEach(prefix, action);
  }

  @Override
  public long identity() {
    return store.identity();
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  @Override
  public void destroy(String name) {
    store.destroy(name);
  }
}

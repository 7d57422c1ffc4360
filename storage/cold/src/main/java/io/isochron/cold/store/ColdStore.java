package io.isochron.cold.store;

/**
 * Files that are written whole, once, and that every engine node can read. Thread-safe.
 *
 * <p>Every call blocks for a bounded time if the store's medium does, and throws {@code IO_ERROR}
 * while the store cannot be reached. No failure here stops a node.
 */
public interface ColdStore extends FileSink, FileNames {
  /** The store of a cluster that names none. It holds nothing, and takes nothing. */
  ColdStore NONE = new NoStore();

  /** Stores a file durably. After a failure, part of it may be there. */
  @Override
  void put(String name, byte[] bytes, int length);

  /** Exactly these bytes of a file; {@code DAMAGED} if it is missing or too short. */
  byte[] read(String name, int offset, int length);

  /** {@code DAMAGED} if the file is missing, and perhaps if it is empty. */
  long size(String name);

  /** Tells this store from a copy of it. */
  long identity();

  /** Deletes a file, if it exists. A store that must keep old versions only hides it. */
  void delete(String name);

  /** Deletes a file and its old versions. If that fails the file is still listed, for a retry. */
  void destroy(String name);
}

package io.isochron.core.disk;

import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One folder of files that are only ever appended to. Thread-safe.
 *
 * <p>After a power loss, a file keeps the bytes it had at its last {@link Output#sync}, and a
 * folder keeps the names it had at its last {@link #sync}. Anything later may be kept, lost or
 * torn.
 *
 * <p>A full disk is {@code DISK_FULL}. A missing, short or unreadable file is {@code DAMAGED}. Any
 * other failure, a failed sync above all, is an {@code UncheckedIOException} and stops the node.
 */
public interface Disk {
  /** How much a sync in steps writes at a time. */
  int STEP_BYTES = 4 << 20;

  /** The cluster that this disk belongs to. Every file's header carries it. */
  UUID clusterId();

  /** Tells this folder from a copy of it. It stays the same when the folder is renamed. */
  default long identity() {
    return 0;
  }

  /** Whether a file was made after it was last changed, as by a copy that keeps files' times. */
  default boolean looksCopied(String name) {
    return false;
  }

  /** A folder in this one, created durably if it is missing. */
  Disk folder(String name);

  /** The names of the files and folders here, sorted. */
  List<String> list();

  /** Those that begin with a prefix, in any order, for when they may be too many to hold. */
  default void forEach(String prefix, Consumer<String> action) {
    list().stream().filter(name -> name.startsWith(prefix)).forEach(action);
  }

  /** Creates a file, replacing any of that name. */
  Output create(String name);

  /** Opens a file, which stays readable if it is deleted, and shows what is appended later. */
  Input open(String name);

  /** Renames a file atomically, replacing any file of the new name. */
  void rename(String from, String to);

  /** Deletes a file, or a folder and all it holds, if it exists. */
  void delete(String name);

  /** Makes the creations, renames and deletions in this folder durable. */
  void sync();

  /** Drops what has been synced of a file from the cache, so that reads go to the device. */
  default void evict(String name) {}

  long freeBytes();

  /** The bytes in a file, or in a folder and all it holds. What is missing counts as empty. */
  long usedBytes(String name);

  /** How messages name a file here. */
  String describe(String name);

  /** A file being written. One thread appends, while any may sync. */
  interface Output extends AutoCloseable {
    void append(byte[] bytes, int from, int length);

    void sync();

    @Override
    void close();
  }

  /** A file being read. Thread-safe. */
  interface Input extends AutoCloseable {
    long size();

    /** Reads exactly {@code length} bytes. */
    void read(long position, byte[] into, int from, int length);

    /** Says that these bytes will soon be read, and those around them perhaps not. */
    default void prefetch(long position, long length) {}

    /** For a file that is finished and synced. The caller closes it before this. */
    default FileView view() {
      return FileView.byReads(this);
    }

    /** Makes durable what has been appended to this file, even if its writer has closed. */
    void sync();

    /**
     * The same, a little at a time and passing a yield point before each step, so that no other
     * sync queues behind a large file.
     */
    default void syncInSteps() {
      sync();
    }

    @Override
    void close();
  }
}

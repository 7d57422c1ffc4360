package io.isochron.backup;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.run.Done;
import io.isochron.engine.CopyId;
import io.isochron.host.copy.RestoreFiles;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a backup and a restore ask of nodes. Each request is safe to repeat. */
final class BackupMethods {
  /** Catalog members give the start of their latest state. */
  static final Method<Done, Piece> STATE =
      Method.of("backup.state", Lane.BULK, Done.class, Piece.class);

  static final Method<Piece.Wanted, Piece> MORE_STATE =
      Method.of("backup.more-state", Lane.BULK, Piece.Wanted.class, Piece.class);

  /** Catalog members give some deltas after one. */
  static final Method<Long, CatalogMethods.Deltas> DELTAS =
      Method.of("backup.deltas", Lane.BULK, Long.class, CatalogMethods.Deltas.class);

  /** The same for events. */
  static final Method<Long, CatalogMethods.Events> EVENTS =
      Method.of("backup.events", Lane.BULK, Long.class, CatalogMethods.Events.class);

  /** Any engine node gives the next file of a span of any shard. */
  static final Method<Wanted, Encoded> ENCODE =
      Method.of("backup.encode", Lane.BULK, Wanted.class, Encoded.class);

  /** Any engine node gives a file of the cold store, which it has verified. */
  static final Method<ColdFile, Parquet> FETCH_COLD =
      Method.of("backup.fetch-cold", Lane.BULK, ColdFile.class, Parquet.class);

  /** An engine node that belongs to no cluster makes ready for one. */
  static final Method<Begin, Done> BEGIN =
      Method.of("restore.begin", Lane.BULK, Begin.class, Done.class);

  static final Method<Delivery, Done> DELIVER =
      Method.of("restore.deliver", Lane.BULK, Delivery.class, Done.class);

  /** It reads back a cold file that another node has stored. */
  static final Method<Stored, Done> READ_BACK =
      Method.of("restore.read-back", Lane.BULK, Stored.class, Done.class);

  static final Method<Sealed, Done> SEAL =
      Method.of("restore.seal", Lane.BULK, Sealed.class, Done.class);

  private BackupMethods() {}

  /**
   * A shard's versions that were valid at {@code after} or later, up to {@code through}.
   *
   * @param endedOnly leaves out those that are current at {@code through}
   */
  record Span(CopyId shard, long after, long through, boolean endedOnly) {}

  /** Asks for the versions that follow the one with this key and SYS_FROM. */
  record Wanted(Span span, byte[] key, long from) {}

  /**
   * A file, unless no version was left.
   *
   * @param floor the table's, below which versions may have been left out
   * @param rest what to ask for next, if anything
   */
  record Encoded(@Nullable Parquet file, long floor, @Nullable Wanted rest) {}

  record Parquet(ColdFile file, byte[] bytes) {}

  record Begin(UUID cluster, String node) {}

  /** A request for which a node holds a file until it answers. */
  interface WithFile {
    long fileBytes();
  }

  /** A file for a copy's seed or, with no copy, for the cold store. */
  record Delivery(UUID cluster, @Nullable CopyId copy, String name, byte[] bytes)
      implements WithFile {
    @Override
    public long fileBytes() {
      return bytes.length;
    }
  }

  record Stored(UUID cluster, ColdFile file) implements WithFile {
    @Override
    public long fileBytes() {
      return file.bytes();
    }
  }

  record Sealed(UUID cluster, CopyId copy, RestoreFiles.Seed seed) {}
}

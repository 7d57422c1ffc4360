package io.isochron.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.cli.backup.Contents.Blob;
import io.isochron.cli.config.ColdConfig;
import io.isochron.cli.config.TextFiles;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.cold.store.S3Store;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The folder, or the part of a bucket, that holds one backup. Thread-safe.
 *
 * <p>Its seal is written last and has the digest of its contents, which have that of every other
 * file. So nothing is read from here that differs from what a finished backup wrote.
 */
public final class Place {
  private static final String S3 = "s3://";
  private static final String SEAL = "seal";
  private static final String CONTENTS = "contents";
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 12;
  private static final int SEAL_BYTES = HEADER_BYTES + Integer.BYTES + 2 * Long.BYTES;

  private final String description;
  private final ColdStore store;
  private final String prefix;
  private final @Nullable Path folder;

  private Place(String description, ColdStore store, String prefix, @Nullable Path folder) {
    this.description = description;
    this.store = store;
    this.prefix = prefix;
    this.folder = folder;
  }

  /** A folder, or {@code s3://BUCKET[/PATH]} with the usual AWS variables. */
  public static Place of(String name, Map<String, String> environment) {
    if (!name.contains("://")) {
      Path folder = Path.of(name);
      return new Place(name, FolderStore.at(folder, CatalogState.UNFORMED.clusterId()), "", folder);
    }
    if (!name.matches(S3 + "[^/]+(/\\w[\\w.-]*)*/?")) {
      throw SqlState.BAD_CONFIGURATION.error(
          "a place is a folder or s3://BUCKET/PATH, with letters, digits, dots and hyphens in the path");
    }
    UnaryOperator<String> required =
        variable ->
            Optional.ofNullable(environment.get(variable))
                .orElseThrow(
                    () ->
                        SqlState.BAD_CONFIGURATION.error(
                            name + " needs " + variable + " to be set"));
    String[] parts = (name.endsWith("/") ? name : name + "/").substring(S3.length()).split("/", 2);
    S3Store.Bucket bucket =
        ColdConfig.S3.bucket(
            required.apply("AWS_ENDPOINT_URL"), required.apply("AWS_REGION"), parts[0]);
    ColdStore store =
        new S3Store(
            bucket, required.apply("AWS_ACCESS_KEY_ID"), required.apply("AWS_SECRET_ACCESS_KEY"));
    return new Place(name, store, parts[1], null);
  }

  /** Refuses a place that holds anything. A new folder is for its owner alone. */
  void claim() {
    if (folder != null && !Files.isDirectory(folder)) {
      try {
        var _ = new LocalDisk(folder, CatalogState.UNFORMED.clusterId()); // Creates it durably.
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      } catch (IOException e) {
        throw TextFiles.failure("protect", folder, e);
      } catch (UncheckedIOException e) {
        throw TextFiles.failure("create", folder, requireNonNull(e.getCause()));
      }
    }
    if (!use(() -> store.list(prefix)).isEmpty()) {
      throw SqlState.BAD_CONFIGURATION.error(
          description + " is not empty; each backup needs a place of its own");
    }
  }

  void put(String name, byte[] bytes) {
    use(Futures.asSupplier(() -> store.put(prefix + name, bytes, bytes.length)));
  }

  Blob putDeltas(String name, List<DeltaRecord> deltas) {
    return putValue(
        name,
        "BDEL",
        Codec.of(CatalogMethods.Deltas.class).encode(new CatalogMethods.Deltas(deltas)));
  }

  /** Finishes the backup. */
  void seal(Contents contents) {
    Blob blob = putValue(CONTENTS, "BCON", Codec.of(Contents.class).encode(contents));
    ByteSink seal = header("BSEA");
    seal.writeInt(blob.bytes());
    seal.writeLong(blob.digest());
    seal.writeLong(Hash.of(seal.toArray()));
    put(SEAL, seal.toArray());
  }

  private Blob putValue(String name, String kind, byte[] value) {
    ByteSink out = header(kind);
    out.write(value);
    byte[] bytes = out.toArray();
    put(name, bytes);
    return new Blob(name, bytes.length, Hash.of(bytes));
  }

  private static ByteSink header(String kind) {
    ByteSink out = new ByteSink();
    out.write(("ISOC" + kind).getBytes(UTF_8));
    out.writeInt(VERSION);
    return out;
  }

  Contents contents() {
    if (!use(() -> store.list(prefix + SEAL)).contains(prefix + SEAL)) {
      throw SqlState.DAMAGED.error(
          description + " holds no finished backup: it was interrupted, or is elsewhere");
    }
    byte[] seal = read(SEAL, SEAL_BYTES);
    int checked = SEAL_BYTES - Long.BYTES;
    if (new ByteSource(seal, checked, SEAL_BYTES).readLong() != Hash.of(seal, 0, checked)) {
      throw damaged(SEAL, "it fails its checksum");
    }
    ByteSource in = payload(seal);
    return Codec.of(Contents.class)
        .read(payload(read(new Blob(CONTENTS, in.readInt(), in.readLong()))));
  }

  List<DeltaRecord> deltas(Blob blob) {
    return Codec.of(CatalogMethods.Deltas.class).read(payload(read(blob))).deltas();
  }

  private ByteSource payload(byte[] bytes) {
    ByteSource in = new ByteSource(bytes, HEADER_BYTES - Integer.BYTES, bytes.length);
    int version = in.readInt();
    if (version != VERSION) {
      throw SqlState.NOT_SUPPORTED.error(
          "%s has format version %d, and this release reads version %d; run the release that wrote it"
              .formatted(description, version, VERSION));
    }
    return in;
  }

  byte[] read(ColdFile file) {
    return read(new Blob(file.name(), file.bytes(), file.digest()));
  }

  private byte[] read(Blob blob) {
    byte[] bytes = read(blob.name(), blob.bytes());
    if (Hash.of(bytes) != blob.digest()) {
      throw damaged(blob.name(), "it differs from what was written");
    }
    return bytes;
  }

  private byte[] read(String name, int length) {
    try {
      return use(() -> store.read(prefix + name, 0, length));
    } catch (IsochronException e) {
      throw e.state() == SqlState.DAMAGED ? damaged(name, e.getMessage()) : e;
    }
  }

  private IsochronException damaged(String name, String reason) {
    return SqlState.DAMAGED.error(
        "the backup in %s is damaged, at its file %s: %s".formatted(description, name, reason));
  }

  /** A store takes itself for the cold one. */
  private <T> T use(Supplier<T> action) {
    try {
      return action.get();
    } catch (IsochronException e) {
      throw e.state().error(e.getMessage().replace("the cold store", description), e);
    }
  }
}

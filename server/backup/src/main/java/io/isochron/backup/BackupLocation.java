package io.isochron.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.backup.Contents.Blob;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.cold.ColdReader;
import io.isochron.cold.Listings;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.cold.store.S3Store;
import io.isochron.config.ColdConfig;
import io.isochron.config.TextFiles;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.engine.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder, or the part of a bucket, that holds one backup. Thread-safe.
 *
 * <p>Its seal is written last and has the digest of its contents, which have that of every other
 * file. So nothing is read from here that differs from what a finished backup wrote.
 */
public final class BackupLocation {
  private static final Logger LOG = LoggerFactory.getLogger(BackupLocation.class);
  private static final String S3 = "s3://";
  private static final String SEAL = "seal";
  private static final String CONTENTS = "contents";

  /** Notes for resuming. Nothing else lists them, so each name ends with its size and digest. */
  private static final Pattern NOTE =
      Pattern.compile("([a-z]+)(?:_\\p{XDigit}{8})?-(\\d{1,9})-(\\p{XDigit}{16})");

  private static final String START = "start";
  private static final String RECEIPTS = "receipts";
  private static final String PROPOSAL = "proposal";

  /** The files of which each run writes its own. */
  private static final Pattern OF_A_RUN =
      Pattern.compile(
          "t\\d+_\\w+\\.(parquet|list).*|(deltas|events)-\\d+(_\\p{XDigit}{8})?(\\.part)?|(start|receipts|proposal).*\\.part");

  private static final int READ_AHEAD_BYTES = 256 << 10;

  /** How long a bucket may be away. */
  private static final Duration OUTAGE = Duration.ofMinutes(5);

  private static final int HEADER_BYTES = 12;
  private static final int SEAL_BYTES = HEADER_BYTES + Integer.BYTES + 2 * Long.BYTES;

  private final String description;
  private final ColdStore store;
  private final String prefix;
  private final @Nullable Path folder;

  private BackupLocation(
      String description, ColdStore store, String prefix, @Nullable Path folder) {
    this.description = description;
    this.store = store;
    this.prefix = prefix;
    this.folder = folder;
  }

  /** The whole of a store. */
  public BackupLocation(String description, ColdStore store) {
    this(description, store, "", null);
  }

  /** A folder, or {@code s3://BUCKET[/PATH]} with the usual AWS variables. */
  public static BackupLocation of(String name, Map<String, String> environment) {
    if (!name.contains("://")) {
      Path folder = Path.of(name);
      return new BackupLocation(
          name, FolderStore.at(folder, CatalogState.UNFORMED.clusterId()), "", folder);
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
    String token = environment.getOrDefault("AWS_SESSION_TOKEN", "");
    String authority = environment.getOrDefault("AWS_CA_BUNDLE", "");
    S3Store.Access access =
        new S3Store.Access(
            required.apply("AWS_ACCESS_KEY_ID"),
            required.apply("AWS_SECRET_ACCESS_KEY"),
            token.isEmpty() ? null : token,
            authority.isEmpty() ? null : Path.of(authority));
    ColdStore store = new S3Store(bucket, access, OUTAGE);
    return new BackupLocation(name, store, parts[1], null);
  }

  /** A folder of this place. */
  BackupLocation within(String name) {
    String whole = description + (description.endsWith("/") ? "" : "/") + name;
    return folder != null
        ? of(whole, Map.of())
        : new BackupLocation(whole, store, prefix + name + "/", null);
  }

  @Override
  public String toString() {
    return description;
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
    if (!holdsOnly("")) {
      throw SqlState.BAD_CONFIGURATION.error(
          description
              + (isSealed()
                  ? " is not empty; each backup needs a place of its own, unless it is --incremental"
                  : notes(START).isEmpty()
                      ? " is not empty; each backup needs a place of its own"
                      : " holds an unfinished backup; add --resume to finish it, or name an empty place"));
    }
  }

  /**
   * A start that is only partly written counts for nothing: its run has yet to look, or is dead.
   */
  private boolean holdsOnly(String own) {
    return names().stream()
        .allMatch(name -> name.equals(own) || name.startsWith(START) && name.endsWith(".part"));
  }

  /** Without the empty name, which is the marker that some tools leave for a bucket's folder. */
  private List<String> names() {
    return names("");
  }

  List<String> names(String beginning) {
    return folder != null && !Files.isDirectory(folder)
        ? List.of()
        : use(() -> store.list(prefix + beginning)).stream()
            .map(it -> it.substring(prefix.length()))
            .filter(it -> !it.isEmpty())
            .toList();
  }

  public boolean isSealed() {
    return names(SEAL).contains(SEAL);
  }

  /**
   * Begins a backup here, unless another run has come. Each writes before it looks, so of two at
   * once at least one sees the other, and withdraws.
   */
  boolean tryToBegin(Receipts.Start start, String run) {
    Blob own = putNote(START + run, framed("BSTA", Receipts.Start.class, start));
    boolean isAlone = holdsOnly(own.name());
    if (!isAlone) {
      delete(own.name());
    }
    return isAlone;
  }

  /** What the unfinished backup here is of, if there is one. */
  Optional<Receipts.Start> start() {
    List<Blob> starts = notes(START);
    if (starts.size() > 1) {
      throw damaged(starts.getLast().name(), "two backups began here at once");
    }
    return starts.stream().map(note -> value(note, Receipts.Start.class)).findFirst();
  }

  void putPage(Receipts.Page page) {
    putNote(RECEIPTS, framed("BREC", Receipts.Page.class, page));
  }

  List<Receipts.Page> pages() {
    return notes(RECEIPTS).stream().map(note -> value(note, Receipts.Page.class)).toList();
  }

  /** Has the next run copy everything again. */
  void deletePages() {
    notes(RECEIPTS).forEach(note -> delete(note.name()));
  }

  private Blob putNote(String what, byte[] bytes) {
    return putBlob("%s-%s-%016x".formatted(what, bytes.length, Hash.of(bytes)), bytes);
  }

  private List<Blob> notes(String what) {
    return names().stream()
        .map(NOTE::matcher)
        .filter(name -> name.matches() && name.group(1).equals(what))
        .map(
            name ->
                new Blob(
                    name.group(),
                    Integer.parseInt(name.group(2)),
                    Long.parseUnsignedLong(name.group(3), 16)))
        .toList();
  }

  /** Deletes a finished backup's notes, and the files that were saved but never used. */
  void tidy(Contents contents) {
    try {
      Set<String> used =
          Stream.concat(everyFile(contents).map(ColdFile::name), contents.blobs().map(Blob::name))
              .collect(Collectors.toSet());
      names().stream()
          .filter(name -> NOTE.matcher(name).matches() || OF_A_RUN.matcher(name).matches())
          .filter(name -> !used.contains(name))
          .forEach(this::delete);
    } catch (IsochronException e) {
      LOG.warn("The backup is whole, but files that it does not need remain: {}", e.getMessage());
    }
  }

  void delete(String name) {
    use(Futures.asSupplier(() -> store.delete(prefix + name)));
  }

  void put(String name, byte[] bytes) {
    use(Futures.asSupplier(() -> store.put(prefix + name, bytes, bytes.length)));
  }

  Blob putDeltas(String name, List<DeltaRecord> deltas) {
    return putValue(name, "BDEL", CatalogMethods.Deltas.class, new CatalogMethods.Deltas(deltas));
  }

  Blob putEvents(String name, List<EventRecord> events) {
    return putValue(name, "BEVT", CatalogMethods.Events.class, new CatalogMethods.Events(events));
  }

  /**
   * Finishes the backup, with these contents or with those that another run has proposed. A run
   * seals only what it has proposed and then found no rival to, so all that seal write the same.
   *
   * @return false if it met a rival, and has withdrawn
   */
  boolean tryToSeal(Contents own, String run) {
    List<Blob> earlier = notes(PROPOSAL);
    byte[] bytes;
    try {
      bytes = earlier.isEmpty() ? framed("BCON", Contents.class, own) : read(earlier.getFirst());
    } catch (IsochronException e) {
      if (notes(PROPOSAL).contains(earlier.getFirst())) {
        throw e;
      }
      return false;
    }
    Blob proposal = putNote(PROPOSAL + run, bytes);
    boolean isUnopposed = notes(PROPOSAL).stream().allMatch(it -> it.digest() == proposal.digest());
    // In this order, since proposals are deleted once there is a seal.
    if (isSealed()) {
      return true;
    }
    if (isUnopposed) {
      putSeal(putBlob(CONTENTS, bytes));
    } else {
      delete(proposal.name());
    }
    return isUnopposed;
  }

  private void putSeal(Blob blob) {
    ByteSink seal = header("BSEA");
    seal.writeInt(blob.bytes());
    seal.writeLong(blob.digest());
    seal.writeLong(Hash.of(seal.toArray()));
    put(SEAL, seal.toArray());
  }

  private <T> Blob putValue(String name, String kind, Class<T> type, T value) {
    return putBlob(name, framed(kind, type, value));
  }

  private Blob putBlob(String name, byte[] bytes) {
    put(name, bytes);
    return new Blob(name, bytes.length, Hash.of(bytes));
  }

  private static <T> byte[] framed(String kind, Class<T> type, T value) {
    ByteSink out = header(kind);
    Codec.of(type).write(value, out);
    return out.toArray();
  }

  private static ByteSink header(String kind) {
    ByteSink out = new ByteSink().inFormat(Format.written());
    out.write(("ISOC" + kind).getBytes(UTF_8));
    out.writeInt(out.format());
    return out;
  }

  public Contents contents() {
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

  /** Reads every file that these contents list, and fails if any is missing or damaged. */
  void verify(Contents contents) {
    contents.deltas().parallelStream().forEach(this::deltas);
    contents.events().parallelStream().forEach(this::events);
    contents.parquetFiles().toList().parallelStream().forEach(this::read);
    contents.listings().toList().parallelStream()
        .forEach(listing -> filesIn(listing).forEach(this::read));
  }

  Blob putChanges(String name, Increment.Changes changes) {
    return putValue(name, "BCHG", Increment.Changes.class, changes);
  }

  Increment.Changes changes(Blob blob) {
    return value(blob, Increment.Changes.class);
  }

  /** Its file's name ends with its size and digest. */
  Blob putIncrement(String name, Increment increment) {
    return putNote(name, framed("BINC", Increment.class, increment));
  }

  Increment increment(Blob blob) {
    return value(blob, Increment.class);
  }

  List<DeltaRecord> deltas(Blob blob) {
    return value(blob, CatalogMethods.Deltas.class).deltas();
  }

  List<EventRecord> events(Blob blob) {
    return value(blob, CatalogMethods.Events.class).events();
  }

  private <T> T value(Blob blob, Class<T> type) {
    return Codec.of(type).read(payload(read(blob)));
  }

  private ByteSource payload(byte[] bytes) {
    ByteSource in = new ByteSource(bytes, HEADER_BYTES - Integer.BYTES, bytes.length);
    return in.inFormat(Format.requireKnown(in.readInt(), description));
  }

  /** The Parquet files and the listings, which are read as the stream comes to them. */
  Stream<ColdFile> everyFile(Contents contents) {
    return Stream.concat(
        contents.parquetFiles(),
        contents
            .listings()
            .flatMap(it -> Stream.concat(Stream.of(it.asFile()), filesIn(it).stream())));
  }

  List<ColdFile> filesIn(ColdListing listing) {
    return Listings.decode(read(listing.asFile()));
  }

  /** At least the versions that a scan wants, from one shard's files of one range. */
  BatchCursor scan(List<ColdFile> files, Scan scan) {
    List<ColdFile> stored = files.stream().map(it -> it.copiedTo(prefix + it.name())).toList();
    BatchCursor versions =
        new ColdReader(store).scan(stored, scan, READ_AHEAD_BYTES, it -> it, _ -> {});
    BatchCursor explained = () -> use(() -> Optional.ofNullable(versions.next())).orElse(null);
    return explained.onClose(versions::close);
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

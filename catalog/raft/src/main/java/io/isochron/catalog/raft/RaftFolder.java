package io.isochron.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's Raft state on disk, while Ratis is not running.
 *
 * <p>Ratis only ever opens a folder that {@link #replace} has just written. So whatever a crash, a
 * bad disk or an old backup left behind is dealt with here, by keeping as much as can be verified.
 */
final class RaftFolder {
  private static final Logger LOG = LoggerFactory.getLogger(RaftFolder.class);
  private static final Pattern GENERATION = Pattern.compile("raft-(\\d{1,18})");
  private static final Pattern GROUP =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final String UNFINISHED = "raft.new";
  private static final String ENLISTED = "enlisted";
  private static final String VOTE = "raft-meta";
  private static final String VOTERS = "raft-meta.conf";

  /**
   * What a folder held.
   *
   * @param clusterId null if it was empty
   * @param image null if it was empty or had no intact snapshot
   * @param lostThrough as in {@link MemberStatus}
   */
  record Contents(
      @Nullable UUID clusterId,
      long term,
      @Nullable RaftImage image,
      @Nullable Position lostThrough) {
    static Contents of(RaftImage image) {
      return new Contents(image.clusterId(), image.term(), image, null);
    }
  }

  private final Path root;
  private final String member;

  /** For what carries no cluster id. */
  private final Disk names;

  /** As the mark on the disk, for which an empty folder has no place. */
  private volatile boolean isEnlisted;

  RaftFolder(Path root, String member) {
    this.root = root;
    this.member = member;
    names = new LocalDisk(root, CatalogState.UNFORMED.clusterId());
  }

  /** For files that are read before the member knows its cluster. */
  Disk own() {
    return names;
  }

  Disk history(UUID clusterId) {
    return new LocalDisk(root.resolve("history"), clusterId);
  }

  /** The folder that Ratis is given. It holds one group, named after the cluster. */
  Path storage() {
    return root.resolve("raft-" + generation());
  }

  private long generation() {
    return names.list().stream()
        .map(GENERATION::matcher)
        .filter(Matcher::matches)
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .max()
        .orElse(0);
  }

  Contents read() {
    long generation = generation();
    Optional<String> group =
        generation == 0
            ? Optional.empty()
            : names.folder("raft-" + generation).list().stream()
                .filter(GROUP.asMatchPredicate())
                .findFirst();
    if (group.isEmpty()) {
      return new Contents(null, 0, null, null);
    }
    UUID clusterId = UUID.fromString(group.get());
    Path folder = storage().resolve(group.get());
    Path current = folder.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    long term = readTerm(current);
    try {
      Snapshot snapshot = new SnapshotFolder(folder, clusterId).load();
      RaftImage image = new RaftImage(term, snapshot, LogFiles.read(current, snapshot.position()));
      image = image.inTermAtLeast(image.last().term());
      return new Contents(
          image.clusterId(), image.term(), image, LogFiles.lostThrough(current, image.last()));
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("The catalog will be copied from another member: {}", e.getMessage());
      return new Contents(clusterId, term, null, null);
    }
  }

  /**
   * This file has no checksum. A term that is too low is raised at the gate, and a high one is
   * safe.
   */
  private static long readTerm(Path current) {
    try (var in = Files.newInputStream(current.resolve(VOTE))) {
      Properties properties = new Properties();
      properties.load(in);
      return Long.parseLong(properties.getProperty("term", ""));
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("The term will be learned from the other members: {}", e.toString());
      return 0;
    }
  }

  /** Atomically and durably becomes an image, with the vote in its term spent on this member. */
  void replace(RaftImage image) {
    String group = image.clusterId().toString();
    Path folder = root.resolve(UNFINISHED).resolve(group);
    Path currentPath = folder.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    Snapshot snapshot = image.snapshot();
    names.delete(UNFINISHED);
    new SnapshotFolder(folder, image.clusterId()).save(snapshot);
    Disk current = new LocalDisk(currentPath, image.clusterId());
    write(current, VOTE, vote(image.term()));
    write(current, VOTERS, snapshot.voters().toEntry(snapshot.position().term()).toByteArray());
    LogFiles.write(currentPath, image);
    current.sync();

    String next = "raft-" + (generation() + 1);
    names.rename(UNFINISHED, next);
    names.sync();
    names.list().stream()
        .filter(GENERATION.asMatchPredicate())
        .filter(name -> !name.equals(next))
        .forEach(names::delete);
    isEnlisted = false;
  }

  /** Durably spends the vote of the image that this folder holds in a later term. */
  void raiseTerm(UUID clusterId, long term) {
    Disk current =
        names
            .folder("raft-" + generation())
            .folder(clusterId.toString())
            .folder(RaftStorageDirectory.CURRENT_DIR_NAME);
    write(current, VOTE + ".new", vote(term));
    current.rename(VOTE + ".new", VOTE);
    current.sync();
  }

  /** Leaves it empty. A crash meanwhile leaves a damaged folder, which is never trusted. */
  void clear() {
    names.list().stream().filter(GENERATION.asMatchPredicate()).forEach(names::delete);
    names.delete("history");
    names.sync();
  }

  /** Notes, until the next {@link #replace}, that a recovery counts on this member. */
  void enlist() {
    isEnlisted = true;
    if (generation() != 0) {
      Disk storage = names.folder("raft-" + generation());
      write(storage, ENLISTED, new byte[0]);
      storage.sync();
    }
  }

  boolean isEnlisted() {
    return isEnlisted
        || generation() != 0 && names.folder("raft-" + generation()).list().contains(ENLISTED);
  }

  private byte[] vote(long term) {
    Properties properties = new Properties();
    properties.setProperty("term", Long.toString(term));
    properties.setProperty("votedFor", member);
    var text = new StringWriter();
    try {
      properties.store(text, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString().getBytes(UTF_8);
  }

  private static void write(Disk disk, String name, byte[] bytes) {
    try (Disk.Output file = disk.create(name)) {
      file.append(bytes, 0, bytes.length);
      file.sync();
    }
  }
}

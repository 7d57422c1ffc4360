package io.isochron.engine.server;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether all that a namespace holds was written from this data folder. Before it writes, a
 * node replaces a token in the server, having first noted the new one on its disk. So of two nodes
 * that were made from one disk, only the first to write holds on. One thread at a time may renew.
 *
 * <p>A token is a count, and a random number for each run of the node. The disk keeps the last
 * token of each run. So an earlier one of its own, in a server that was set back, is told from any
 * that the other node has made since they parted.
 */
public final class Lease {
  private static final String TOKEN = "\\d{1,18}\\.[0-9a-f]{16}";

  /** With a token, the name of an empty file. */
  private static final String PREFIX = "writer.";

  /** An empty file, made once the server has been seen to keep a token. */
  private static final String KEPT = PREFIX + "kept";

  /** With a count, the name of an empty file: some own tokens up to it are no longer noted. */
  private static final String FORGOTTEN = PREFIX + "forgotten.";

  /**
   * With a run's number, the name of an empty file: that run has signed. The release of format 4
   * leaves it when it forgets the run's token.
   */
  private static final String SIGNER = PREFIX + "signer.";

  private static final int MOST_RUNS = 256;

  private final Disk disk;
  private final String run;

  /** The last token of each run, the latest first. */
  private volatile List<String> own;

  /** {@link #own} as this run found it. */
  private final List<String> inherited;

  private final long forgottenBefore;

  /** The runs that have signed, and whose tokens that release has forgotten. */
  private final List<String> forgottenRuns;

  private volatile boolean isSigner;
  private volatile boolean kept;

  /** A folder that was emptied takes over whatever its node had. */
  private volatile boolean isNew;

  Lease(Disk disk, RandomGenerator random) {
    this.disk = disk;
    run = HexFormat.of().toHexDigits(random.nextLong());
    own = noted();
    inherited = own;
    forgottenBefore = forgotten();
    forgottenRuns =
        disk.list().stream()
            .filter(name -> name.startsWith(SIGNER))
            .map(name -> name.substring(SIGNER.length()))
            .filter(signer -> inherited.stream().map(Lease::runOf).noneMatch(signer::equals))
            .toList();
    // Format 4 noted in such files how far each copy was written, and they would now fall behind.
    disk.list().stream().filter(name -> name.startsWith("written.")).forEach(disk::delete);
    kept = disk.list().contains(KEPT);
    isNew = own.isEmpty() && new Claims(disk).copies().isEmpty();
  }

  /**
   * The token of a server that cannot swap one atomically, and so may be left with several. Tokens
   * of one run stand for their latest. Any others stand for a text that is no node's token.
   */
  public static Optional<String> standingFor(List<String> tokens) {
    if (tokens.stream().allMatch(it -> it.matches(TOKEN) && sameRun(it, tokens.getFirst()))) {
      return tokens.stream().max(Comparator.comparingLong(Lease::count));
    }
    return Optional.of(String.join("+", tokens.stream().sorted().toList()));
  }

  boolean wasEverTaken() {
    return kept;
  }

  boolean isHeldIn(Server server) {
    return isOwn(server, read(server));
  }

  /** Whether the server still has the token of the last renewal. */
  boolean isLatestIn(Server server) {
    String found = read(server);
    return found == null ? !kept : own.indexOf(found) == 0;
  }

  /** Returns false, with the server unchanged, if another node may have written there. */
  boolean renew(Server server) {
    String found = read(server);
    if (!isOwn(server, found)) {
      return false;
    }
    if (isNew && found != null) {
      note(found);
    }
    String next = (own.isEmpty() ? 1 : count(own.getFirst()) + 1) + "." + run;
    note(next);
    if (!isSigner) {
      create(SIGNER + run);
      isSigner = true;
    }
    if (!server.replaceWriter(found, next)) {
      throw Mark.moved();
    }
    if (!kept && read(server) != null) {
      create(KEPT);
      kept = true;
    }
    return true;
  }

  /** From now on, a server that is set back to an earlier run's token is taken for another's. */
  void forgetEarlierRuns() {
    own = List.of(own.getFirst());
    deleteAllButOwn(noted());
    disk.sync();
  }

  private boolean isOwn(Server server, @Nullable String token) {
    return vouchesFor(token) || token == null && server.list().isEmpty();
  }

  /**
   * Whether copies that lie beside this token are the node's own. Those that have outlived their
   * token may be anyone's.
   */
  boolean vouchesFor(@Nullable String token) {
    if (token == null) {
      return !kept;
    }
    return token.matches(TOKEN) && (isNew || isAmong(own, token));
  }

  /** The token of the last renewal. */
  String latest() {
    return own.getFirst();
  }

  /** Whether a write with this signature may be the node's own, as any from a forgotten run may. */
  boolean mayHaveSigned(String signature) {
    return vouchesFor(signature)
        || signature.matches(TOKEN)
            && (isAmong(inherited, signature)
                || count(signature) <= forgottenBefore
                || forgottenRuns.contains(runOf(signature)));
  }

  private static boolean isAmong(List<String> lastOfRuns, String token) {
    return lastOfRuns.stream().anyMatch(it -> sameRun(it, token) && count(token) <= count(it));
  }

  private static @Nullable String read(Server server) {
    try {
      return server.writer().orElse(null);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return "unreadable";
    }
  }

  private static long count(String token) {
    return Long.parseLong(token.substring(0, token.indexOf('.')));
  }

  private static String runOf(String token) {
    return token.substring(token.indexOf('.') + 1);
  }

  private static boolean sameRun(String token, String other) {
    return token.endsWith(other.substring(other.indexOf('.')));
  }

  private List<String> noted() {
    return disk.list().stream()
        .filter(name -> name.matches(PREFIX + TOKEN))
        .map(name -> name.substring(PREFIX.length()))
        .sorted(Comparator.comparingLong(Lease::count).reversed())
        .toList();
  }

  private void note(String token) {
    create(PREFIX + token);
    List<String> all = noted();
    own =
        all.stream()
            .filter(it -> it.equals(token) || !sameRun(it, token))
            .limit(MOST_RUNS)
            .toList();
    isNew = false;
    deleteAllButOwn(all);
  }

  private void deleteAllButOwn(List<String> tokens) {
    for (String token : tokens) {
      if (!isAmong(own, token) && count(token) > forgotten()) {
        String before = FORGOTTEN + forgotten();
        create(FORGOTTEN + count(token));
        disk.list().stream().filter(before::equals).forEach(disk::delete);
      }
      if (!isAmong(own, token)) {
        disk.list().stream().filter((SIGNER + runOf(token))::equals).forEach(disk::delete);
      }
      if (!own.contains(token)) {
        disk.delete(PREFIX + token);
      }
    }
  }

  private long forgotten() {
    return disk.list().stream()
        .filter(name -> name.matches(FORGOTTEN + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(FORGOTTEN.length())))
        .max()
        .orElse(0);
  }

  private void create(String name) {
    if (!disk.list().contains(name)) {
      try (Disk.Output file = disk.create(name)) {
        file.sync();
      }
    }
    disk.sync();
  }
}

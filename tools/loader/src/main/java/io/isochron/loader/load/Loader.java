package io.isochron.loader.load;

import static io.isochron.client.wire.ServerError.is;
import static io.isochron.client.wire.ServerError.isPassing;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.Retries;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Inputs;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.Scratch;
import io.isochron.loader.input.Source;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads files as one write. It retries under one label, so they are saved at most once. */
public final class Loader {
  private static final int LEAST_STREAMS = 8;
  private static final int MOST_STREAMS = 128;

  /** Ends the fingerprint of each delta of a load in parts. Format 1 left it out. */
  static final String PART = " part";

  private final Connections gateways;
  private final Load load;
  private final boolean labelGiven;
  private final String label;

  /** The label that the same files have if they were loaded with, or without, a delta size. */
  private final @Nullable String twin;

  /** The label of the part before this one. */
  private final @Nullable String previous;

  private final List<Portion> portions;
  private final int streams;
  private final Consumer<String> notes;
  private final Runnable beforeCommit;
  private int turn = ThreadLocalRandom.current().nextInt(1 << 20);

  /** The last attempt reached a gateway and was then cut short, rather than turned away. */
  private boolean setBack;

  /** Some attempt was. Only the first gives a gateway up quickly, which may be a mistake. */
  private boolean wasCutShort;

  /** The write of the last attempt that opened one. */
  private @Nullable String abandoned;

  /** An earlier run may have committed the label, for all that this one has been told. */
  private boolean labelUnchecked;

  /** A COMMIT was sent, and nothing has shown since that it failed. */
  private boolean inDoubt;

  /** The fingerprints of the COMMITs that were sent. */
  private final Set<String> sent = new HashSet<>();

  /** A file that looked plain was not, so all are read cell by cell. */
  private boolean tidy;

  private Loader(
      Connections gateways,
      Load given,
      @Nullable String twin,
      @Nullable String previous,
      List<Portion> portions,
      Consumer<String> notes,
      Runnable beforeCommit) {
    this.beforeCommit = beforeCommit;
    this.gateways = gateways;
    this.twin = twin;
    this.previous = previous;
    Set<String> told = ConcurrentHashMap.newKeySet();
    this.notes =
        note -> {
          if (told.add(note)) {
            notes.accept(note);
          }
        };
    labelGiven = given.label() != null;
    labelUnchecked = labelGiven;
    label = given.label() != null ? given.label() : "load-" + UUID.randomUUID();
    load = given.labelled(label);
    streams = streamsOf(given, gateways);
    this.portions = portions;
  }

  private static int streamsOf(Load load, Connections gateways) {
    return load.streams() > 0
        ? load.streams()
        : Math.clamp(2L * gateways.gatewayCount(), LEAST_STREAMS, MOST_STREAMS);
  }

  /**
   * Returns the delta that holds the files, or the last of them; or 0 after a dry run.
   *
   * @param notes is told what was concluded about a file, and why the load tries again
   * @throws SQLException with SQLSTATE 40003 if the outcome is unknown, and any other if nothing
   *     was saved
   */
  public static long load(ConnectionSettings settings, Load load, Consumer<String> notes)
      throws SQLException {
    return load(settings, load, notes, () -> {});
  }

  /** The same, with a last check of each write. If that throws, the write is not saved. */
  public static long load(
      ConnectionSettings settings, Load load, Consumer<String> notes, Runnable beforeCommit)
      throws SQLException {
    try (Scratch scratch = new Scratch()) {

      Connections gateways = new Connections(new Gateways(settings), new Login(settings));
      List<Portion> portions = Portion.of(load, streamsOf(load, gateways), scratch, notes);
      if (load.deltaBytes() > 0) {
        return loadInParts(gateways, load, portions.getFirst(), notes, beforeCommit);
      }
      String twin = load.label() == null ? null : labelOfPart(load, 1);
      return new Loader(gateways, load, twin, null, portions, notes, beforeCommit).run();
    } catch (IsochronException e) {
      throw asSql(e);
    }
  }

  private static String labelOfPart(Load load, int part) {
    return load.label() + "/" + part;
  }

  /** Each part has a label of its own, so a second run passes over those that have committed. */
  private static long loadInParts(
      Connections gateways, Load load, Portion whole, Consumer<String> notes, Runnable beforeCommit)
      throws SQLException {
    List<Source> sources = whole.inputs().sources();
    long delta = 0;
    for (int from = 0, part = 1; from < sources.size(); part++) {
      int to = from;
      long bytes = 0;
      do {
        bytes += sources.get(to++).size();
      } while (to < sources.size() && bytes + sources.get(to).size() <= load.deltaBytes());
      String label = labelOfPart(load, part);
      Inputs some =
          new Inputs(
              sources.subList(from, to), to - from == sources.size(), streamsOf(load, gateways));
      try {
        delta =
            new Loader(
                    gateways,
                    load.labelled(label),
                    load.label(),
                    part == 1 ? null : labelOfPart(load, part - 1),
                    List.of(new Portion(whole.tableName(), some)),
                    notes,
                    beforeCommit)
                .run();
      } catch (SQLException e) {
        if (is(e, SqlState.HISTORY_GONE)) {
          throw e;
        }
        String advice =
            is(e, SqlState.UNIQUE_VIOLATION)
                ? from == 0 ? "" : "\n  The %d files before %s are saved.".formatted(from, label)
                : "\n  This was %s. The %d files before it are saved; the same command goes on from there."
                    .formatted(label, from);
        throw new SQLException(e.getMessage() + advice, e.getSQLState(), e);
      }
      notes.accept(
          "%s, files %d to %d of %d, is delta %d"
              .formatted(label, from + 1, to, sources.size(), delta));
      from = to;
    }
    return delta;
  }

  private long run() throws SQLException {
    try {
      return retry();
    } catch (SQLException e) {
      throw verdict(e);
    } catch (IsochronException e) {
      throw verdict(asSql(e));
    }
  }

  static SQLException asSql(IsochronException failure) {
    return new SQLException(failure.getMessage(), failure.state().code(), failure);
  }

  private SQLException verdict(SQLException failure) {
    if (!inDoubt) {
      return labelUnchecked && (isPassing(failure) || is(failure, SqlState.UNAVAILABLE))
          ? new SQLException(
              "nothing was loaded now, but whether another run has committed the label %s is unknown; run the load again. The last error was: %s"
                  .formatted(label, Sql.message(failure)),
              SqlState.OUTCOME_UNKNOWN.code(),
              failure)
          : failure;
    }
    return new SQLException(
        "the outcome is unknown; to learn it, run the load again%s. The last error was: %s"
            .formatted(labelGiven ? "" : " with --label " + label, Sql.message(failure)),
        SqlState.OUTCOME_UNKNOWN.code(),
        failure);
  }

  private long retry() throws SQLException {
    Retries retries = new Retries(gateways, load.patience());
    for (String noted = ""; ; turn++) {
      try {
        return tryOnce();
      } catch (Piece.NotPlain e) {
        tidy = true;
        // Its own first write may hold the table for a moment yet.
        retries.allowRecovery();
      } catch (SQLException e) {
        retries.awaitNext(e, setBack);
        if (!noted.equals(e.getSQLState())) {
          noted = String.valueOf(e.getSQLState());
          notes.accept("trying again under the label " + label + ": " + Sql.describe(e));
        }
      }
    }
  }

  private long tryOnce() throws SQLException {
    Attempt attempt =
        new Attempt(
            wasCutShort ? gateways.anotherWatchful() : gateways.anotherImpatient(),
            turn,
            load,
            portions,
            streams,
            notes);
    try (attempt) {
      return attempt.run(tidy, twin, previous, abandoned, beforeCommit);
    } catch (SQLException e) {
      setBack = attempt.wasOpened() || (attempt.connected() && !is(e, SqlState.TABLE_BUSY));
      wasCutShort |= setBack;
      abandoned = attempt.wasOpened() ? attempt.writeId() : abandoned;
      // The catalog looks at the label first, and names a table only if that is what is held.
      if (is(e, SqlState.TABLE_BUSY) && e instanceof ServerError busy) {
        labelUnchecked &= busy.table().isEmpty();
      }
      if (attempt.wasOpened()) {
        attempt.sentFingerprint().ifPresent(sent::add);
        inDoubt =
            attempt.sentFingerprint().isPresent()
                && (Gateways.isGatewayTrouble(e) || is(e, SqlState.OUTCOME_UNKNOWN));
      } else if (is(e, SqlState.UNIQUE_VIOLATION)) {
        labelUnchecked = labelGiven;
        return earlierDelta();
      }
      throw e;
    } catch (IsochronException e) {
      inDoubt &= !attempt.wasOpened();
      throw e;
    } finally {
      labelUnchecked &= !attempt.wasOpened();
    }
  }

  /**
   * The delta at which the label has committed, provided that it was for the same input and table.
   */
  private long earlierDelta() throws SQLException {
    List<String> row;
    List<Target> targets = new ArrayList<>();
    long createdDelta = 0;
    String youngest = "";
    try (Connections own = gateways.another()) {
      WireConnection connection = own.open(turn, Retries.RECOVERY);
      row =
          connection.run(
              "SELECT delta, tables, fingerprint FROM sys.deltas WHERE label = "
                  + Sql.literal(label));
      if (!labelGiven) {
        return Long.parseLong(row.getFirst());
      }
      for (Portion portion : portions) {
        List<String> found = connection.run(Target.query(portion));
        List<String> created = List.of();
        if (!found.isEmpty()) {
          targets.add(Target.of(found));
          created =
              connection.run(
                  "SELECT created_delta FROM sys.tables WHERE table_name = "
                      + Sql.literal(targets.getLast().storedName()));
        }
        long since = created.isEmpty() ? Long.MAX_VALUE : Long.parseLong(created.getFirst());
        if (since > createdDelta) {
          createdDelta = since;
          youngest = portion.tableName();
        }
      }
    }
    long delta = Long.parseLong(row.getFirst());
    String committed = String.valueOf(row.getLast()).replace(PART, "");
    if (inDoubt && sent.contains(committed)) {
      return delta;
    }
    inDoubt = false;
    List<long[]> digests =
        portions.stream()
            .map(it -> it.inputs().sources().parallelStream().mapToLong(Source::digest).toArray())
            .toList();
    // Up to format 3, a fingerprint had the table's name as it was typed.
    Portion first = portions.getFirst();
    boolean isSame =
        targets.size() == portions.size()
            && (committed.equals(fingerprint(load, portions, targets, digests))
                || portions.size() == 1
                    && committed.equals(
                        fingerprint(
                            load,
                            first.inputs(),
                            Sql.plainName(first.tableName()),
                            digests.getFirst()))
                    && createdDelta <= delta
                    && ("," + row.get(1) + ",")
                        .contains("," + targets.getFirst().storedName() + ",")
                    && hadItsName(targets.getFirst(), delta));
    if (!isSame) {
      String how =
          createdDelta > delta
              ? "to a table \"%s\" that has since been dropped, or to another table"
                  .formatted(youngest)
              : "with other input, or to another table";
      throw new SQLException(
          "the label %s was committed as delta %d %s; use a new label".formatted(label, delta, how),
          SqlState.UNIQUE_VIOLATION.code());
    }
    notes.accept(
        "nothing was loaded now: the label %s committed these files as delta %d, which later deltas may have changed or reverted; to load them again, use a new label"
            .formatted(label, delta));
    return load.isDryRun() ? 0 : delta;
  }

  private boolean hadItsName(Target target, long delta) throws SQLException {
    try (Connections own = gateways.another()) {
      String name = Sql.literal(Sql.table(target.tableName()));
      return own.open(turn, Retries.RECOVERY)
          .run("SET LOCAL delta = " + delta + "; SELECT table_origin(" + name + ")")
          .contains(target.origin());
    }
  }

  /** Equal for loads of the same content, in the same order, read alike into the same tables. */
  static String fingerprint(
      Load load, List<Portion> portions, List<Target> targets, List<long[]> fileDigests) {
    List<String> each = new ArrayList<>();
    for (int i = 0; i < portions.size(); i++) {
      each.add(
          fingerprint(load, portions.get(i).inputs(), targets.get(i).origin(), fileDigests.get(i)));
    }
    return each.size() == 1 ? each.getFirst() : digestOf(String.join("\n", each));
  }

  private static String fingerprint(Load load, Inputs inputs, String table, long[] fileDigests) {
    return digestOf(
        String.join(
            "\n",
            table,
            load.dialect().signature(),
            String.valueOf(load.replace()),
            Arrays.toString(fileDigests).concat(inputs.partitions())));
  }

  private static String digestOf(String input) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(input.getBytes(UTF_8));
      return HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}

package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Thinning;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Families;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One try at getting a range or a snapshot of a table's history into cold files. Each shard's
 * versions are cut by key into pieces. For each piece one copy writes the files, and a copy on
 * another machine, of another family if there is one, reads them back and compares them with its
 * own versions. If all those copies are down, another node reads the files back, and they compare
 * when they return; but if another engine of the writer's family holds the shard, the move waits
 * for the other family.
 */
final class Move {
  private static final Codec<Program.Files> FILES = Codec.versioned(Program.Files.class);
  private static final Codec<Program.Cuts> CUTS = Codec.versioned(Program.Cuts.class);
  private static final Codec<Program.Size> SIZE = Codec.versioned(Program.Size.class);
  private static final Duration GLANCE = Duration.ofMillis(100);

  private final Peers peers;
  private final Table table;
  private final Step step;
  private final @Nullable Thinning thinning;
  private final Pace pace;
  private final long epoch;
  private final int moveId;
  private final MoveProgress progress;
  private final CompletableFuture<Done> failed = new CompletableFuture<>();

  private volatile boolean unwitnessed;

  /** The nth range of a shard's keys. */
  private record Piece(int shard, int nth, KeyRange keys) {}

  Move(Peers peers, Table table, Step step, Pace pace) {
    this.peers = peers;
    this.table = table;
    this.step = step;
    this.pace = pace;
    epoch = step.epochIn(table.history());
    thinning = table.history().thinningOf(step.after(), step.through());
    moveId = peers.scheduler().random().nextInt();

    progress =
        new MoveProgress(peers.scheduler(), "moving " + step.describe(table), pace.warnings());
  }

  private List<Integer> shards() {
    long since = step.isSnapshot() ? 0 : step.after();
    return IntStream.range(0, table.shardCount())
        .filter(shard -> table.shards().get(shard).lastChange() > since)
        .boxed()
        .toList();
  }

  /** About what {@link #export} would write. It stops counting once past the step's rows. */
  Program.Size weigh() {
    AtomicLong rows = new AtomicLong();
    List<Long> bytes =
        forEach(
            shards(),
            "shards are weighed",
            shard -> {
              long room = step.rows() - rows.get();
              if (room < 0) {
                return List.of();
              }
              Piece all = new Piece(shard, 0, KeyRange.ALL);
              Program.Size size =
                  SIZE.decode(
                      ask("weigh", all, () -> new Program.Weigh(exporting(0), room)).page());
              rows.addAndGet(size.rows());
              return List.of(size.bytes());
            });
    return new Program.Size(rows.get(), bytes.stream().mapToLong(it -> it).sum());
  }

  /** Every shard's confirmed files. */
  ColdRange export() {
    List<Integer> shards = shards();
    List<Piece> pieces =
        step.rows() / table.shardCount() > pace.pieceRows()
            ? forEach(shards, "shards are cut into pieces", this::cut)
            : shards.stream().map(shard -> new Piece(shard, 0, KeyRange.ALL)).toList();
    // Taking the shards in turn keeps all the nodes at work.
    List<Piece> inTurn = pieces.stream().sorted(Comparator.comparingInt(Piece::nth)).toList();
    List<ColdFile> files =
        forEach(inTurn, "pieces are stored", this::export).stream()
            .sorted(Comparator.comparingInt(ColdFile::shard))
            .toList();
    return new ColdRange(step.after(), step.through(), files, unwitnessed, List.of(), thinning);
  }

  /** Works on as many items at once as the pace allows, and joins what they give in their order. */
  private <T, R> List<R> forEach(List<T> items, String outcome, Function<T, List<R>> work) {
    Scheduler scheduler = peers.scheduler();
    AtomicInteger next = new AtomicInteger();
    Map<Integer, List<R>> done = new ConcurrentSkipListMap<>();
    IntConsumer worker =
        nth -> {
          while (awaitTurn(nth, () -> next.get() < items.size())) {
            int i = next.getAndIncrement();
            if (i >= items.size()) {
              return;
            }
            long began = scheduler.nanoTime();
            done.put(i, work.apply(items.get(i)));
            Duration took = Duration.ofNanos(scheduler.nanoTime() - began);
            scheduler.awaitDone(failed, took.multipliedBy(pace.rests()));
          }
        };
    List<CompletableFuture<Done>> workers = new ArrayList<>();
    while (workers.size() < Math.min(items.size(), pace.piecesAtOnce())) {
      int nth = workers.size();
      workers.add(scheduler.spawn(Futures.asSupplier(() -> worker.accept(nth))));
      Futures.onFailure(workers.getLast(), failed::completeExceptionally);
    }
    // Once they have all stopped, no file comes after the epoch has been ended.
    CompletableFuture<?> all =
        CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new));
    while (!scheduler.awaitDone(all, GLANCE)) {
      if (pace.cancelled().getAsBoolean()) {
        failed.completeExceptionally(cancellation());
      }
      progress.reportIfDue("%d of %d %s".formatted(done.size(), items.size(), outcome));
    }
    if (done.size() < items.size()) {
      Futures.join(failed);
    }
    return done.values().stream().flatMap(List::stream).toList();
  }

  static IsochronException cancellation() {
    return SqlState.CANCELLED.error("the move of history was cancelled");
  }

  /** Returns false if the move fails, or the other workers take all that is left. */
  private boolean awaitTurn(int worker, BooleanSupplier workIsLeft) {
    while (!failed.isDone() && workIsLeft.getAsBoolean()) {
      if (pace.admits(worker, step)) {
        return true;
      }
      peers.scheduler().awaitDone(failed, GLANCE);
    }
    return false;
  }

  private List<Piece> cut(int shard) {
    Program program = new Program.Cut(pace.pieceRows(), thinning);
    MoveTask.Answer answer = ask("cut", new Piece(shard, 0, KeyRange.ALL), () -> program);
    List<Piece> pieces = new ArrayList<>();
    byte[] from = Bytes.EMPTY;
    for (byte[] to : CUTS.decode(answer.page()).keys()) {
      pieces.add(new Piece(shard, pieces.size(), new KeyRange(from, to)));
      from = to;
    }
    pieces.add(new Piece(shard, pieces.size(), new KeyRange(from, null)));
    return pieces;
  }

  private Program.Export exporting(int attempt) {
    return new Program.Export(
        epoch, moveId, attempt, table.everyColumn(), table.schema().valueIds(), thinning);
  }

  private List<ColdFile> export(Piece piece) {
    AtomicInteger attempts = new AtomicInteger();
    MoveTask.Answer written = ask("export", piece, () -> exporting(attempts.getAndIncrement()));
    Program.Files files = FILES.decode(written.page());
    Node writer = written.node();
    Route witnesses = route(piece, witnesses(piece, writer));
    Node reader =
        ask(
                "confirm",
                piece,
                witnesses,
                () -> readers(witnesses, writer),
                node -> new Program.Confirm(files, thinning, !isHolder(node, witnesses.copy())))
            .node();
    if (!witnesses.candidates(peers).stream().map(Node::name).toList().contains(reader.name())) {
      unwitnessed = true;
    }
    return files.files();
  }

  /**
   * The witnesses; or while all are down and need not be awaited, other machines' engine nodes. A
   * snapshot is never urgent, so it always awaits them.
   */
  private List<Node> readers(Route witnesses, Node writer) {
    List<Node> readers = witnesses.candidates(peers);
    if (!step.isSnapshot()
        && readers.stream().noneMatch(Node::up)
        && !guardsAgainstKin(readers, witnesses.copy(), writer)) {
      peers.catalog().state().nodes().values().stream()
          .filter(node -> node.isEngine() && node.up() && !node.machine().equals(writer.machine()))
          .forEach(readers::add);
    }
    return readers;
  }

  /**
   * Whether the witnesses are the one check on several engines that share code. Those would agree
   * on a wrong file, and would all drop their versions for it.
   */
  private boolean guardsAgainstKin(List<Node> witnesses, CopyId id, Node writer) {
    Predicate<Node> kin = node -> Families.areKin(node.role(), writer.role());
    return witnesses.stream().anyMatch(kin.negate())
        && Peers.holders(peers.catalog().state(), id).stream()
            .filter(kin)
            .anyMatch(node -> !node.role().equals(writer.role()));
  }

  private boolean isHolder(Node node, CopyId id) {
    return Peers.holders(peers.catalog().state(), id).stream()
        .anyMatch(holder -> holder.name().equals(node.name()));
  }

  /** Every engine will drop these versions, so a bug that the writer's kin share must not pass. */
  private Predicate<Node> witnesses(Piece piece, Node writer) {
    Predicate<Node> apart = node -> !node.machine().equals(writer.machine());
    Predicate<Node> unrelated = apart.and(node -> !Families.areKin(node.role(), writer.role()));
    CopyId id = new CopyId(table.id(), piece.shard);
    return Peers.holders(peers.catalog().state(), id).stream().anyMatch(unrelated)
        ? unrelated
        : apart;
  }

  /** Runs a program on one copy that has applied the range, sparing those that answer lookups. */
  private MoveTask.Answer ask(String verb, Piece piece, Supplier<Program> program) {
    Route route = route(piece, _ -> true);
    return ask(verb, piece, route, () -> route.candidates(peers), _ -> program.get());
  }

  private MoveTask.Answer ask(
      String verb,
      Piece piece,
      Route route,
      Supplier<List<Node>> candidates,
      Function<Node, Program> programs) {
    String lookupEngine = Reads.engineForLookup(table, new ReadOptions(null, Duration.ZERO));
    return new MoveTask(
            peers, progress, route, candidates, lookupEngine, verb + " shard " + piece.shard)
        .run(
            node -> {
              Program program = programs.apply(node);
              return new ReadCalls.OpenScan(
                  route.copy(), route.needed(), scan(piece, program), program);
            },
            failed);
  }

  private Route route(Piece piece, Predicate<Node> eligible) {
    long needed = table.shards().get(piece.shard).neededFor(step.through());
    return new Route(
        new CopyId(table.id(), piece.shard), needed, eligible, Route.FOR_SCANS, pace.maxWait());
  }

  /** The piece's versions that are still retained. Throws if the move is no longer of use. */
  private Scan scan(Piece piece, Program program) {
    Table now = peers.catalog().state().tables().getOrDefault(table.id(), table);
    if (step.isOvertaken(table.history(), now.history())) {
      throw SqlState.ROLLED_BACK.error("the history was truncated while it was moving");
    }
    if (now.history().epochLike(epoch) != epoch) {
      throw SqlState.ROLLED_BACK.error("another move of the history has ended first");
    }
    long first = Math.max(step.after(), now.history().oldestStored());
    int[] values = program instanceof Program.Cut ? new int[0] : table.everyValueId();
    Scan ended = Scan.ended(first, step.through(), values);
    Scan wanted = (step.isSnapshot() ? Scan.at(first, ended.columns()) : ended).within(piece.keys);
    return program instanceof Program.Export ? wanted.inOrder() : wanted;
  }
}

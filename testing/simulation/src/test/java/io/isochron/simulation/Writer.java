package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.AutocommitWrite;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Fills;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A client that runs transactions of every shape, and repeats the doubtful ones under their label.
 */
final class Writer {
  private final String name;
  private final Sessions sessions;
  private final Reader reader;
  private final Ledger ledger;
  private final SplittableRandom random;
  private final Runnable onAcknowledged;
  private int labelNumber;
  private int loneNumber;

  Writer(
      String name,
      Sessions sessions,
      Ledger ledger,
      SplittableRandom random,
      Runnable onAcknowledged) {
    this.name = name;
    this.sessions = sessions;
    this.ledger = ledger;
    this.random = random;
    this.onAcknowledged = onAcknowledged;
    reader = new Reader(sessions, ledger, random);
  }

  Done writeSomething(SimNode.Gateway gateway) {
    CatalogState state = sessions.latest(gateway);
    List<Table> all = List.copyOf(state.tables().values());
    List<Table> tables =
        Stream.generate(() -> sessions.any(all))
            .limit(random.nextInt(1, 3))
            .map(Table::id)
            .distinct()
            .map(state.tables()::get)
            .toList();
    if (random.nextInt(4) == 0) {
      return writeAlone(gateway, state, tables.getFirst());
    }
    String label = name + "-" + labelNumber;
    Ledger.Attempt attempt = new Ledger.Attempt();
    String user = ledger.begin(label, attempt);
    Write write;
    try {
      write =
          gateway
              .writes()
              .open(
                  user,
                  new Command.Claim(
                      tables.stream().map(Table::id).toList(), state.lastDelta(), label, false),
                  Sessions.MAX_WAIT);
    } catch (IsochronException e) {
      labelNumber += e.state() == SqlState.UNIQUE_VIOLATION ? 1 : 0;
      throw e;
    }
    try {
      for (Table table : tables) {
        Rows.Edit next = nextCount(gateway, table, state);
        send(gateway, write.stream(table.id()), table, List.of(next), attempt);
        for (int statements = random.nextInt(3); statements > 0; statements--) {
          runStatement(gateway, write, user, table, attempt);
        }
        if (random.nextInt(3) == 0) {
          runBlock(gateway, write, table, attempt, 0);
        }
      }
      if (random.nextInt(50) == 0) {
        // The supervisor takes this gateway for dead, which the faults alone seldom bring about.
        gateway.writes().run(new Command.Mark(gateway.catalog().boot(), false), Sessions.MAX_WAIT);
        commit(write, attempt);
        throw new AssertionError("a write committed after its gateway was marked down");
      }
      if (random.nextInt(10) > 0) {
        commit(write, attempt);
      }
    } finally {
      write.rollBack();
    }
    return Done.DONE;
  }

  /**
   * A load in numbered parts, from a client that outlives gateways. It sends each part until one
   * try has finished, often leaves a try running, and moves the write to whichever gateway commits.
   * That often happens in the middle of a first COMMIT, and before the last parts.
   *
   * @return whether it has committed on another gateway than it opened on
   */
  boolean loadInParts() {
    String label = name + "-" + labelNumber;
    Ledger.Attempt attempt = new Ledger.Attempt();
    String user = ledger.begin(label, attempt);
    List<Held> holders = new ArrayList<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try {
      Table table =
          sessions.on(
              gateway -> {
                CatalogState state = sessions.latest(gateway);
                Table chosen = sessions.any(List.copyOf(state.tables().values()));
                Command.Claim claim =
                    new Command.Claim(List.of(chosen.id()), state.lastDelta(), label, true);
                holders.add(
                    new Held(gateway, gateway.writes().open(user, claim, Sessions.MAX_WAIT)));
                note(chosen, List.of(nextCount(gateway, chosen, state)), attempt);
                return chosen;
              });
      long id = holders.getFirst().write.id();

      List<List<Rows.Edit>> parts =
          new ArrayList<>(List.of(List.copyOf(attempt.edits.get(table.id()))));
      for (int more = random.nextInt(1, 4); more > 0; more--) {
        parts.add(anyEdits());
        note(table, parts.getLast(), attempt);
      }
      List<Integer> order = new ArrayList<>(IntStream.range(0, parts.size()).boxed().toList());
      Collections.shuffle(order, random);
      boolean interrupts = random.nextBoolean();
      List<Integer> early =
          order.subList(0, interrupts ? random.nextInt(order.size()) + 1 : order.size());
      early.forEach(part -> sendPart(id, user, table, part, parts.get(part)));

      Held first = holders.getFirst();
      SimNode.Gateway last =
          sessions.on(
              gateway -> {
                if (!gateway.equals(first.gateway)) {
                  if (interrupts) {
                    beginCommit(holders.removeFirst(), table, resumed);
                    gateway.process().sleep(Duration.ofMillis(random.nextInt(100)));
                  }
                  holders.add(
                      new Held(
                          gateway,
                          gateway.writes().takeOver(id, user, null, null, Sessions.MAX_WAIT)));
                  resumed.complete(true);
                  if (!interrupts) {
                    first.hangUp();
                  }
                }
                return gateway;
              });
      order
          .subList(early.size(), order.size())
          .forEach(part -> sendPart(id, user, table, part, parts.get(part)));

      Write write = holders.getLast().write;
      return sessions.on(
          last,
          gateway -> {
            freeze(write);
            if (random.nextBoolean()) {
              send(gateway, write.stream(table.id()), table, wholeEdits(), attempt);
            }
            commit(() -> write.commit(null), attempt);
            labelNumber++;
            return !gateway.equals(first.gateway);
          });
    } catch (IsochronException e) {
      labelNumber += e.state() == SqlState.UNIQUE_VIOLATION ? 1 : 0;
      throw e;
    } finally {
      resumed.complete(false);
      holders.forEach(Held::hangUp);
    }
  }

  /**
   * A COMMIT that folds, runs an action and seals, at its own pace. It asks for its entry only once
   * the write has been resumed, so none of its rows may ever show.
   */
  private void beginCommit(Held former, Table table, CompletableFuture<Boolean> resumed) {
    List<Rows.Edit> cascade = wholeEdits();
    Write write = former.write;
    write.guardBy(
        commit -> {
          if (!Futures.join(resumed)) {
            throw SqlState.CANCELLED.error("the client has gone");
          }
          return commit;
        });
    Futures.bestEffort(
        former
            .gateway
            .process()
            .spawn(
                () -> {
                  try {
                    freeze(write);
                    pour(former.gateway, write.stream(table.id()), table, cascade);
                    return write.commit(null);
                  } finally {
                    write.rollBack();
                  }
                }),
        "a COMMIT that is overtaken");
  }

  private List<Rows.Edit> wholeEdits() {
    return Stream.generate(() -> anyEdit(false)).limit(random.nextInt(1, 20)).toList();
  }

  private static void freeze(Write write) {
    write.freeze(Rows::rules, (_, _) -> SqlState.UNIQUE_VIOLATION.error("no key is generated"));
  }

  /** A write as one gateway's connection has it. */
  private record Held(SimNode.Gateway gateway, Write write) {
    void hangUp() {
      Futures.bestEffort(
          gateway.process().spawn(Futures.asSupplier(write::rollBack)), "hanging up");
    }
  }

  private void sendPart(long write, String user, Table table, int part, List<Rows.Edit> edits) {
    for (int tries = 1; ; tries++) {
      try {
        if (sessions.on(
            gateway ->
                tryPart(
                    gateway,
                    gateway
                        .writes()
                        .joinPart(
                            write, user, null, null, table.id(), null, part, Sessions.MAX_WAIT),
                    table,
                    edits))) {
          return;
        }
      } catch (IsochronException e) {
        if (e.state() == SqlState.UNIQUE_VIOLATION) {
          return;
        }
        if (tries > 4) {
          throw e;
        }
      }
    }
  }

  /** Returns whether it has seen the try finish. */
  private boolean tryPart(
      SimNode.Gateway gateway, ChangeStream stream, Table table, List<Rows.Edit> edits) {
    return switch (random.nextInt(4)) {
      case 0 -> {
        // Other rows, and so many that they reach the nodes, where they must count for nothing.
        try {
          for (int batches = 0; batches < 8; batches++) {
            stream.add(
                table,
                Rows.batch(
                    Stream.generate(() -> anyEdit(false)).limit(40).toList(), table.schema()));
          }
        } finally {
          stream.fail();
        }
        yield false;
      }
      case 1 -> {
        Duration pause = Duration.ofMillis(random.nextInt(300));
        Futures.bestEffort(
            gateway
                .process()
                .spawn(
                    () -> {
                      gateway.process().sleep(pause);
                      return pour(gateway, stream, table, edits);
                    }),
            "a try that its client has given up on");
        yield false;
      }
      default -> {
        pour(gateway, stream, table, edits);
        yield true;
      }
    };
  }

  /** One statement without a lock: it raises the counter, or reads nothing. */
  private Done writeAlone(SimNode.Gateway gateway, CatalogState state, Table table) {
    String fingerprint = name + "-alone-" + loneNumber++;
    Ledger.Attempt attempt = new Ledger.Attempt();
    AutocommitWrite write =
        gateway
            .writes()
            .unlocked(
                ledger.begin(fingerprint, attempt),
                null,
                null,
                table.id(),
                state,
                Sessions.MAX_WAIT);
    try {
      List<Rows.Edit> edits = new ArrayList<>(wholeEdits());
      if (random.nextBoolean()) {
        write.premises().addKeys(table, Rows.keys(List.of(Rows.COUNTER)));
        edits.add(nextCount(gateway, table, state));
      }
      send(gateway, write.stream(), table, edits, attempt);
      commit(() -> write.commit(null, fingerprint), attempt);
    } finally {
      write.rollBack();
    }
    return Done.DONE;
  }

  private Rows.Edit nextCount(SimNode.Gateway gateway, Table table, CatalogState state) {
    List<Rows.Version> counter =
        reader.lookUp(gateway, table, state.lastDelta(), List.of(Rows.COUNTER), null);
    return new Rows.Edit(Rows.COUNTER, counter.isEmpty() ? 1 : counter.getFirst().number() + 1);
  }

  /** Statements under a savepoint, which is then released or gone back to. */
  private void runBlock(
      SimNode.Gateway gateway, Write write, Table table, Ledger.Attempt attempt, int depth) {
    List<Rows.Edit> edits = attempt.edits.get(table.id());
    int kept = edits.size();
    Write.Mark mark = write.mark();
    for (int steps = random.nextInt(1, 4); steps > 0; steps--) {
      switch (random.nextInt(4)) {
        case 0 -> readBack(write, table, edits);
        case 1 -> {
          if (depth < 2) {
            runBlock(gateway, write, table, attempt, depth + 1);
          }
        }
        default -> send(gateway, write.stream(table.id()), table, anyEdits(), attempt);
      }
    }
    if (random.nextInt(3) > 0) {
      if (random.nextBoolean()) {
        ChangeStream failing = write.stream(table.id());
        failing.add(table, Rows.batch(List.of(anyEdit(false)), table.schema()));
        failing.fail();
      }
      try {
        write.rewind(mark);
      } catch (IsochronException e) {
        // A hasty stream has moved since the savepoint, which ends the write.
        boolean overtaken = write.isShared() && e.state() == SqlState.NOT_SUPPORTED;
        throw overtaken ? SqlState.ROLLED_BACK.error("the write could not go back", e) : e;
      }
      edits.subList(kept, edits.size()).clear();
    }
    write.release(mark);
  }

  /** Checks the write's own changes as the nodes have them, which sends them all there. */
  private static void readBack(Write write, Table table, List<Rows.Edit> edits) {
    if (write.isShared()) {
      return;
    }
    // KEEP remains where the number is the committed row's.
    Map<String, Long> expected = new HashMap<>();
    for (Rows.Edit edit : edits) {
      if (!Rows.KEEP.equals(edit.number()) || !expected.containsKey(edit.key())) {
        expected.put(edit.key(), edit.number());
      } else {
        expected.putIfAbsent(edit.key(), Rows.DEFAULT);
      }
    }
    List<StoredRow> found = write.staged(table, Rows::rules).find(Rows.keys(Rows.KEYS));
    for (int i = 0; i < found.size(); i++) {
      String key = Rows.KEYS.get(i);
      assertThat(found.get(i) != null)
          .as("whether %s is staged", key)
          .isEqualTo(expected.containsKey(key));
      if (found.get(i) != null && !Rows.KEEP.equals(expected.get(key))) {
        Batch row = StoredRow.toBatch(List.of(found.get(i)), new int[] {Rows.NUMBER});
        assertThat(found.get(i).exists() ? row.longs(Rows.NUMBER).get(0) : null)
            .as("the staged number of %s", key)
            .isEqualTo(expected.get(key));
      }
    }
  }

  private List<Rows.Edit> anyEdits() {
    boolean partial = random.nextInt(5) == 0;
    return Stream.generate(() -> anyEdit(partial))
        .limit(random.nextInt(1, partial ? 20 : 40))
        .toList();
  }

  private void runStatement(
      SimNode.Gateway owner, Write write, String user, Table table, Ledger.Attempt attempt) {
    List<Rows.Edit> edits = anyEdits();
    if (random.nextInt(3) > 0) {
      send(owner, write.stream(table.id()), table, edits, attempt);
      return;
    }
    write.extend(new Command.Claim(List.of(), null, null, true));
    AtomicBoolean begun = new AtomicBoolean();
    try {
      sessions.on(
          owner.process(),
          other -> {
            ChangeStream stream =
                other
                    .writes()
                    .join(write.id(), user, null, null, table.id(), null, Sessions.MAX_WAIT);
            begun.set(true);
            if (random.nextInt(6) > 0) {
              return send(other, stream, table, edits, attempt);
            }
            // A hasty client goes on to its commit while this stream may still be running.
            note(table, edits, attempt);
            Duration pause = Duration.ofMillis(random.nextInt(200));
            Futures.bestEffort(
                other
                    .process()
                    .spawn(
                        () -> {
                          other.process().sleep(pause);
                          return pour(other, stream, table, edits);
                        }),
                "a stream that nobody waits for");
            return Done.DONE;
          });
    } catch (IsochronException e) {
      // A careless client commits all the same. Its write must then have all of the stream, or
      // fail.
      if (!begun.get()) {
        throw e;
      }
    }
  }

  private Done send(
      SimNode.Gateway gateway,
      ChangeStream stream,
      Table table,
      List<Rows.Edit> edits,
      Ledger.Attempt attempt) {
    note(table, edits, attempt);
    return pour(gateway, stream, table, edits);
  }

  private static void note(Table table, List<Rows.Edit> edits, Ledger.Attempt attempt) {
    attempt.edits.computeIfAbsent(table.id(), _ -> new ArrayList<>()).addAll(edits);
  }

  private Done pour(
      SimNode.Gateway gateway, ChangeStream stream, Table table, List<Rows.Edit> given) {
    try {
      Consumer<Batch> sink = batch -> stream.add(table, batch);
      if (given.stream().anyMatch(edit -> Rows.KEEP.equals(edit.number()))) {
        sink =
            stream.patch(
                    new Patch(table.id(), IntStream.of(table.schema().valueIds()).boxed().toList()))
                ::add;
      }
      Fills fills = gateway.writes().fills();
      List<Rows.Edit> edits =
          given.stream().map(edit -> Rows.filled(edit, fills, table, table.lastDelta())).toList();
      for (int from = 0, to; from < edits.size(); from = to) {
        to = random.nextInt(from, edits.size()) + 1;
        sink.accept(Rows.batch(edits.subList(from, to), table.schema()));
      }
      stream.finish();
      return Done.DONE;
    } finally {
      stream.fail();
    }
  }

  private void commit(Write write, Ledger.Attempt attempt) {
    freeze(write);
    commit(() -> write.commit(null), attempt);
    labelNumber++;
  }

  private void commit(LongSupplier commit, Ledger.Attempt attempt) {
    attempt.mayHaveCommitted = true;
    try {
      attempt.acknowledged = commit.getAsLong();
    } catch (IsochronException e) {
      attempt.mayHaveCommitted = e.state() == SqlState.OUTCOME_UNKNOWN;
      throw e;
    }
    ledger.saw(attempt.acknowledged);
    onAcknowledged.run();
  }

  private Rows.Edit anyEdit(boolean partial) {
    return new Rows.Edit(
        sessions.any(Rows.KEYS.subList(1, Rows.KEYS.size())),
        random.nextInt(5) == 0
            ? null
            : partial ? Rows.KEEP : Long.valueOf(random.nextLong(1_000_000)));
  }
}

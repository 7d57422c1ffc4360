package io.isochron.simulation;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.member.AgreedTime;
import io.isochron.catalog.member.ClusterClock;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.memory.MemoryEngine;
import io.isochron.engine.row.RowEngine;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.rpc.Network;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A bug put in on purpose, to show that the simulation would catch it. */
enum Plant {
  NONE,

  /** Stage files are never synced. */
  SKIPPED_FSYNC {
    @Override
    Disk in(Disk disk) {
      Disk inFolders = intercept(Disk.class, disk, "folder", (call, _) -> in((Disk) call.get()));
      return intercept(
          Disk.class,
          inFolders,
          "open",
          (call, _) ->
              intercept(Disk.Input.class, (Disk.Input) call.get(), "sync", (_, _) -> null));
    }
  },

  /** A gateway takes the state that it happens to know for the latest. */
  STALE_LATEST_DELTA {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it.
    Catalog in(Catalog catalog) {
      Catalog forQueries =
          intercept(
              Catalog.class,
              catalog,
              "provenForTables",
              (_, _) ->
                  CompletableFuture.completedFuture(
                      new Catalog.Proven(catalog.state(), Catalog.Scope.EVERYTHING)));
      return intercept(
          Catalog.class,
          forQueries,
          "fresh",
          (_, _) -> CompletableFuture.completedFuture(catalog.state()));
    }
  },

  /** A point read takes every entry for one that cannot change its answer. */
  HARMLESS_COMMITS {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it.
    Catalog in(Catalog catalog) {
      return intercept(
          Catalog.class,
          catalog,
          "freshForReads",
          (_, _) -> CompletableFuture.completedFuture(catalog.state()));
    }
  },

  /** A statement without a lock commits whatever has happened to the rows that it read. */
  FORGOTTEN_READS {
    @Override
    Catalog in(Catalog catalog) {
      return keepingReads(catalog, _ -> false);
    }
  },

  /** The same for only the unique values that it found free. */
  FORGOTTEN_VALUES {
    @Override
    Catalog in(Catalog catalog) {
      return keepingReads(catalog, it -> it.by() == null);
    }
  },

  /** The same for only the parents that it found. */
  FORGOTTEN_PARENTS {
    @Override
    Catalog in(Catalog catalog) {
      return keepingReads(catalog, it -> !it.onlyPresence());
    }
  },

  /** A gateway takes a leader's word, and asks for no majority. */
  TRUSTED_LEADER {
    @Override
    ReplicatedLog in(IdealLog.Member member, String name) {
      ProbeReply.Electorate itself =
          new ProbeReply.Electorate(Long.MAX_VALUE, Set.of(name), Set.of());
      return intercept(
          ReplicatedLog.class,
          member,
          "lead",
          (lead, _) ->
              lead.get() instanceof ProbeReply.Lead real
                  ? new ProbeReply.Lead(real.committed(), itself)
                  : null);
    }
  },

  /** A majority must answer a probe, but their terms are not looked at. */
  IGNORED_TERMS {
    @Override
    ReplicatedLog in(IdealLog.Member member, String name) {
      return intercept(ReplicatedLog.class, member, "term", (_, _) -> 1L);
    }
  },

  /** A new leader gives its commit index before it has committed in its own term. */
  UNREADY_LEADER {
    @Override
    ReplicatedLog in(IdealLog.Member member, String name) {
      return intercept(ReplicatedLog.class, member, "lead", (_, _) -> member.claim());
    }
  },

  /** A member calls its log quiet if it knows of no later commit, whatever else it holds. */
  IGNORED_TAIL {
    @Override
    ReplicatedLog in(IdealLog.Member member, String name) {
      return intercept(
          ReplicatedLog.class,
          member,
          "isQuietAfter",
          (_, arguments) -> member.commitIndex() <= (long) arguments[0]);
    }
  },

  /** Members that give no answer count as quiet, so one quiet log will do. */
  LONE_QUIET_LOG {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it.
    Network in(Network network) {
      return intercept(
          Network.class,
          network,
          "call",
          (call, arguments) -> {
            CompletableFuture<?> reply = (CompletableFuture<?>) call.get();
            if (!(arguments[2] instanceof CatalogMethods.Probe)) {
              return reply;
            }

            CompletableFuture<Object> assumed = new CompletableFuture<>();
            Futures.when(
                reply,
                assumed::complete,
                _ ->
                    assumed.complete(
                        new ProbeReply(
                            (String) arguments[0],
                            Long.MAX_VALUE,
                            true,
                            null,
                            0,
                            0,
                            null,
                            RecentChanges.ANY)));
            return assumed;
          });
    }
  },

  /** A point read takes every commit that it has yet to hear of for one to another table. */
  COMMITS_ELSEWHERE {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it.
    Network in(Network network) {
      return intercept(
          Network.class,
          network,
          "call",
          (call, _) ->
              ((CompletableFuture<?>) call.get())
                  .thenApply(
                      reply ->
                          reply instanceof ProbeReply it
                              ? new ProbeReply(
                                  it.member(),
                                  it.term(),
                                  it.quiet(),
                                  it.lead(),
                                  it.stateIndex(),
                                  it.readIndex(),
                                  it.beacon(),
                                  new RecentChanges(it.changes().lastDelta(), 0))
                              : reply));
    }
  },

  /** A member goes by its own clock. */
  TRUSTED_CLOCK {
    @Override
    AgreedTime in(ClusterClock agreed, Scheduler own) {
      return own::now;
    }
  },

  /** Copies say that they have applied every twentieth delta, and have not. */
  SKIPPED_DELTA {
    @Override
    Engine in(Engine engine) {
      return inCopies(
          engine,
          "apply",
          (apply, arguments) -> {
            if ((long) arguments[0] % 20 == 0) {
              arguments[2] = BatchCursor.of(List.of());
            }
            return apply.get();
          });
    }
  },

  /** The code that the row and memory engines share stores a wrong value. */
  SHARED_STORAGE_BUG {
    @Override
    Engine in(Engine engine) {
      boolean shares = engine instanceof RowEngine || engine instanceof MemoryEngine;
      return !shares
          ? engine
          : inCopies(
              engine,
              "apply",
              (apply, arguments) -> {
                arguments[2] = ((BatchCursor) arguments[2]).map(Plant::withLastValueAltered);
                return apply.get();
              });
    }
  },
  /** Lookups find nothing, though scans are right. */
  BLIND_INDEX {
    @Override
    Engine in(Engine engine) {
      return inCopies(
          engine,
          "lookup",
          (_, arguments) ->
              Collections.nCopies(((BytesVector) arguments[1]).size(), StoredRow.ABSENT));
    }
  },
  /** Copies answer lookups without checking that they have the change that is needed. */
  UNFENCED_COPY {
    @Override
    Network in(Network network) {
      return intercept(
          Network.class,
          network,
          "call",
          (call, arguments) -> {
            if (arguments[2] instanceof ReadCalls.Lookup lookup) {
              arguments[2] =
                  new ReadCalls.Lookup(
                      lookup.copy(), lookup.delta(), 0, lookup.keys(), lookup.mostBytes());
            }
            return call.get();
          });
    }
  },

  /** A move raises the horizon without recording one of its files. */
  LOST_COLD_FILE {
    @Override
    Catalog in(Catalog catalog) {
      return intercept(
          Catalog.class,
          catalog,
          "submit",
          (submit, arguments) -> {
            if (arguments[0] instanceof Command.Archive(int table, long epoch, ColdRange range)) {
              arguments[0] =
                  new Command.Archive(
                      table,
                      epoch,
                      new ColdRange(
                          range.after(), range.through(), range.files().stream().skip(1).toList()));
            }
            return submit.get();
          });
    }
  },

  /** A write may take a table that has changed since the write read it. */
  UNFENCED_WRITER {
    @Override
    Catalog in(Catalog catalog) {
      return intercept(
          Catalog.class,
          catalog,
          "submit",
          (submit, arguments) -> {
            if (arguments[0]
                instanceof Command.Open(String user, Command.Claim claim, _, _, _, _, _)) {
              arguments[0] =
                  new Command.Open(
                      user, new Command.Claim(claim.tables(), null, claim.label(), claim.shared()));
            }
            return submit.get();
          });
    }
  };

  Disk in(Disk disk) {
    return disk;
  }

  AgreedTime in(ClusterClock agreed, Scheduler own) {
    return agreed;
  }

  Catalog in(Catalog catalog) {
    return catalog;
  }

  Engine in(Engine engine) {
    return engine;
  }

  ReplicatedLog in(IdealLog.Member member, String name) {
    return member;
  }

  Network in(Network network) {
    return network;
  }

  /** Intercepts a call on each copy that an engine opens. Those that it restores are sound. */
  private static Engine inCopies(
      Engine engine, String name, BiFunction<Supplier<Object>, Object[], Object> around) {
    return intercept(
        Engine.class,
        engine,
        "open",
        (open, _) -> oneByOne(intercept(Copy.class, (Copy) open.get(), name, around)));
  }

  /** A copy whose small deltas go through its {@code apply} too. */
  private static Copy oneByOne(Copy copy) {
    return intercept(
        Copy.class,
        copy,
        "applyAcross",
        (_, arguments) -> {
          for (Object each : (List<?>) arguments[1]) {
            Copy.Delta delta = (Copy.Delta) each;
            Schema schema = (Schema) ((LongFunction<?>) arguments[0]).apply(delta.delta());
            copy.apply(delta.delta(), schema, BatchCursor.of(List.of(delta.changes())));
          }
          return null;
        });
  }

  private static Batch withLastValueAltered(Batch changes) {
    Vector[] vectors = changes.vectors().clone();
    if (vectors[vectors.length - 1] instanceof BytesVector values) {
      BytesVector altered = new BytesVector(values.size());
      for (int row = 0; row < values.size(); row++) {
        altered.append(new byte[] {42});
      }
      vectors[vectors.length - 1] = altered;
    }
    return new Batch(changes.rows(), changes.ids(), vectors);
  }

  /** Sends calls of one name to {@code around}, which may change the arguments and then go on. */
  static <T> T intercept(
      Class<T> type, T real, String name, BiFunction<Supplier<Object>, Object[], Object> around) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Supplier<Object> proceed =
                  () -> {
                    try {
                      return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                      throw (RuntimeException) e.getCause();
                    } catch (IllegalAccessException e) {
                      throw new LinkageError(name, e);
                    }
                  };
              return method.getName().equals(name)
                  ? around.apply(proceed, arguments)
                  : proceed.get();
            }));
  }

  /** A command whose commits name only some of the rows that they read. */
  private static Command withReads(Command command, Predicate<Command.RowsRead> isKept) {
    return switch (command) {
      case Command.CommitEach(var commits) ->
          new Command.CommitEach(commits.stream().map(it -> withReads(it, isKept)).toList());
      case Command.IfUnchanged(var since, var shards, var commit, var rows, var unheld) ->
          new Command.IfUnchanged(
              since,
              shards,
              withReads(commit, isKept),
              rows.stream().filter(isKept).toList(),
              unheld);
      default -> command;
    };
  }

  private static Catalog keepingReads(Catalog catalog, Predicate<Command.RowsRead> isKept) {
    return intercept(
        Catalog.class,
        catalog,
        "submit",
        (submit, arguments) -> {
          arguments[0] = withReads((Command) arguments[0], isKept);
          return submit.get();
        });
  }
}

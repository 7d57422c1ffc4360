package io.isochron.catalog.feed;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.MapChanges;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.CatalogMethods.Backfill;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Holder;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who needs the rows that one result carries. An engine node that passes the feed to no other gets
 * only those of its own shards, and a shard's earlier ones with the entry that gives it the shard.
 */
public final class CarriedRows {
  /** Those of an entry that carries no rows and gives nobody a shard that has any. */
  public static final CarriedRows NONE = new CarriedRows(List.of(), List.of());

  /** A node that lacks more than this is sent a whole state, which goes in pieces. */
  private static final int MOST_BACKFILL_BYTES = 4 << 20;

  /**
   * One change's rows.
   *
   * @param holders null if everybody is to have them
   * @param isWithheld whether this node was itself not sent them
   */
  private record Part(@Nullable List<String> holders, boolean isWithheld) {
    boolean isFor(@Nullable Holder asker) {
      return asker == null || asker.wantsAll() || holders == null || holders.contains(asker.node());
    }
  }

  private record Move(List<String> newHolders, Backfill backfill) {}

  private final List<Part> parts;
  private final List<Move> moves;

  private CarriedRows(List<Part> parts, List<Move> moves) {
    this.parts = parts;
    this.moves = moves;
  }

  /** Those of the result that led from one state to another. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  public static CarriedRows of(Result result, CatalogState before, CatalogState after) {
    IdentityHashMap<byte[], List<String>> holders = new IdentityHashMap<>(result.rows().size());
    List<Move> moves = new ArrayList<>();
    MapChanges.visit(
        before.tables(),
        after.tables(),
        (id, was, is) -> {
          if (was == null || is == null || was.shards() == is.shards()) {
            return;
          }
          for (int number = 0; number < Math.min(was.shardCount(), is.shardCount()); number++) {
            Shard old = was.shards().get(number);
            Shard now = is.shards().get(number);
            if (old == now) {
              continue;
            }
            for (Change change : now.between(before.lastDelta(), after.lastDelta())) {
              if (change.rows() != null && change.rows().length > 0) {
                holders.put(change.rows(), now.holders());
              }
            }
            if (old.holders() != now.holders()
                && !old.holders().containsAll(now.holders())
                && now.pending().stream().anyMatch(it -> it.rows() != null)) {
              moves.add(
                  new Move(
                      now.holders().stream().filter(it -> !old.holders().contains(it)).toList(),
                      new Backfill(id, number, now.pending())));
            }
          }
        });
    if (result.rows().isEmpty() && moves.isEmpty()) {
      return NONE;
    }
    return new CarriedRows(
        result.rows().stream().map(it -> new Part(holders.get(it), it.length == 0)).toList(),
        moves);
  }

  /** Roughly what this keeps on the heap once the state no longer does. */
  long weight() {
    return moves.stream().mapToLong(it -> bytes(it.backfill)).sum();
  }

  /** Whether a node that may have been sent only some rows needs more than the bare entry. */
  public boolean givesShardTo(String node) {
    return moves.stream().anyMatch(it -> it.newHolders.contains(node));
  }

  /**
   * The event as a node is to get it, or null if this one cannot supply that.
   *
   * @param asker null for one that has always had all rows
   */
  @Nullable Event tailor(Event event, @Nullable Holder asker) {
    if (parts.isEmpty() && moves.isEmpty()) {
      return event;
    }
    boolean withholds = false;
    for (Part part : parts) {
      if (part.isFor(asker) && part.isWithheld) {
        return null;
      }
      withholds |= !part.isFor(asker);
    }
    List<Backfill> backfills = new ArrayList<>();
    long bytes = 0;
    for (Move move : moves) {
      if (asker != null && move.newHolders.contains(asker.node())) {
        bytes += bytes(move.backfill);
        if (bytes > MOST_BACKFILL_BYTES
            || move.backfill.pending().stream().anyMatch(Change::isWithheld)) {
          return null;
        }
        backfills.add(move.backfill);
      }
    }
    return new Event(
        event.index(), withholds ? withOwnRows(event.entry(), asker) : event.entry(), backfills);
  }

  private byte[] withOwnRows(byte[] logged, @Nullable Holder asker) {
    Entry entry = Entry.decode(logged);
    Result result = (Result) entry.request();
    List<byte[]> rows =
        IntStream.range(0, parts.size())
            .mapToObj(nth -> parts.get(nth).isFor(asker) ? result.rows().get(nth) : Change.WITHHELD)
            .toList();
    return new Entry(entry.time(), result.withRows(rows)).encode();
  }

  /** A state with the rows that came with the event which made it. */
  public static CatalogState backfilled(CatalogState state, List<Backfill> backfills) {
    if (backfills.isEmpty()) {
      return state;
    }
    var tables = MapChanges.tree(state.tables());
    for (Backfill backfill : backfills) {
      Table table = requireNonNull(tables.get(backfill.table()));
      List<Shard> shards = new ArrayList<>(table.shards());
      Shard old = shards.get(backfill.shard());
      shards.set(
          backfill.shard(),
          new Shard(old.holders(), old.released(), backfill.pending(), old.behind()));
      tables = tables.plus(table.id(), table.withShards(List.copyOf(shards)));
    }
    return state.withDefinitions(state.lastDelta(), tables, state.tags(), state.views(), state);
  }

  static long bytes(Backfill backfill) {
    return backfill.pending().stream().mapToLong(Backlog::weight).sum();
  }
}

package io.isochron.engine.memory;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Codec;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.rows.Run;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A copy's resident runs as another process reads them, and how they are described to it.
 *
 * @param runs oldest first
 */
record MappedRuns(MemorySegment memory, List<MappedRun> runs, long delta) implements MappedCopy {
  private static final Codec<Parts> PARTS = Codec.versioned(Parts.class);

  private record Parts(List<Part> runs) {}

  /** A run, with no details if the reader has them. */
  private record Part(long stamp, @Nullable Details details) {}

  private record Details(RunIndex index, Blocks.Place place) {}

  static byte[] describe(List<Run> resident, long[] known) {
    return PARTS.encode(
        new Parts(resident.stream().map(run -> describe((ResidentRun) run, known)).toList()));
  }

  private static Part describe(ResidentRun run, long[] known) {
    long stamp = run.bytes.stamp();
    if (LongStream.of(known).anyMatch(id -> id == stamp)) {
      return new Part(stamp, null);
    }
    Blocks.Place place = run.bytes.place();
    RunIndex index = place.isInline() ? run.index() : run.index().withoutFrames();
    return new Part(stamp, new Details(index, place));
  }

  static MappedRuns of(MemorySegment memory, Layout layout, @Nullable MappedRuns earlier) {
    List<MappedRun> runs =
        PARTS.decode(layout.parts()).runs.stream()
            .map(
                part ->
                    part.details == null
                        ? requireNonNull(earlier).run(part.stamp)
                        : new MappedRun(memory, part.stamp, part.details.index, part.details.place))
            .toList();
    return new MappedRuns(memory, runs, layout.delta());
  }

  private MappedRun run(long stamp) {
    return runs.stream().filter(run -> run.stamp() == stamp).findFirst().orElseThrow();
  }

  @Override
  public @Nullable StoredRow find(byte[] key) {
    return ifReadable(() -> new HashLookup(runs.size(), runs::get, delta).find(key));
  }

  @Override
  public @Nullable List<KeyedRow> find(Prefix prefix) {
    return ifReadable(() -> new PrefixLookup(prefix, delta).in(runs));
  }

  private <T> @Nullable T ifReadable(Supplier<T> read) {
    try {
      return read.get();
    } catch (MappedRun.Unreadable e) {
      return null;
    } catch (IllegalStateException e) {
      if (memory.scope().isAlive()) {
        throw e;
      }
      return null;
    }
  }

  @Override
  public boolean isGone() {
    return !memory.scope().isAlive() || runs.stream().anyMatch(MappedRun::isGone);
  }

  @Override
  public long[] partIds() {
    return runs.stream().mapToLong(MappedRun::stamp).toArray();
  }
}

package io.isochron.catalog.diff;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A move comes in parts because no entry could hold all its files. So the result of its last part
 * only names those that had arrived, and the range that they now begin.
 */
final class HistoryDiffer implements Differ {
  private final Differ parts = RecordDiffer.of(TableHistory.class);

  /** The files of a move begin the range at this place among all that are stored. */
  private record Arrival(int place, long epoch, long move) {
    List<ColdFile> filesIn(TableHistory before) {
      return requireNonNull(before.arrivingIn(epoch).get(move));
    }

    TableHistory changing(TableHistory after, UnaryOperator<List<ColdFile>> change) {
      List<ColdRange> stored = new ArrayList<>(after.stored().toList());
      ColdRange range = stored.get(place);
      stored.set(place, range.withFiles(change.apply(range.files())));
      return after.withStored(stored.stream());
    }
  }

  @Override
  public boolean write(Object before, Object after, Out out) {
    Arrival arrival = arrival((TableHistory) before, (TableHistory) after);
    if (arrival == null) {
      out.bytes().writeUnsigned(0);
      return parts.write(before, after, out);
    }
    out.bytes().writeUnsigned(arrival.place + 1L);
    out.bytes().writeSigned(arrival.epoch);
    out.bytes().writeSigned(arrival.move);
    int arrived = arrival.filesIn((TableHistory) before).size();
    var _ =
        parts.write(
            before,
            arrival.changing((TableHistory) after, files -> files.subList(arrived, files.size())),
            out);
    return true;
  }

  private static @Nullable Arrival arrival(TableHistory before, TableHistory after) {
    for (long epoch : new long[] {before.epoch(), before.compactionEpoch()}) {
      for (var move : before.arrivingIn(epoch).entrySet()) {
        List<ColdRange> stored = after.stored().toList();
        for (int place = 0; place < stored.size(); place++) {
          if (beginsWith(stored.get(place).files(), move.getValue())) {
            return new Arrival(place, epoch, move.getKey());
          }
        }
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private static boolean beginsWith(List<ColdFile> files, List<ColdFile> first) {
    return !first.isEmpty()
        && first.size() <= files.size()
        && IntStream.range(0, first.size()).allMatch(nth -> files.get(nth) == first.get(nth));
  }

  @Override
  public Object apply(Object before, In in) {
    int place = (int) in.bytes().readUnsigned() - 1;
    if (place < 0) {
      return parts.apply(before, in);
    }
    Arrival arrival = new Arrival(place, in.bytes().readSigned(), in.bytes().readSigned());
    List<ColdFile> arrived = arrival.filesIn((TableHistory) before);
    return arrival.changing(
        (TableHistory) parts.apply(before, in),
        rest -> Stream.concat(arrived.stream(), rest.stream()).toList());
  }
}

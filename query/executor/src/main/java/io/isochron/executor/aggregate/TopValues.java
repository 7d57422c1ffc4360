package io.isochron.executor.aggregate;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The least or greatest value, with its runners-up and how often each occurs, so that it is still
 * known after most deletions. Its saved state begins as that of {@link Extreme}, which can merge
 * it.
 */
final class TopValues implements Accumulator.Invertible {
  private static final int PLACES = 8;

  /** About what the objects of a place, or of a group, take. */
  private static final int OBJECT_BYTES = 96;

  /** A value, as a vector of one row. */
  private static final class Place {
    final Vector value;
    long times;

    Place(Vector value, long times) {
      this.value = value;
      this.times = times;
    }
  }

  /** Every one of a group's values down to some value, best first; and how many are worse. */
  private static final class Ranking {
    final List<Place> places = new ArrayList<>(0);
    long worse;
  }

  private final ValueOrder lead;
  private final boolean holdsBytes;
  private final List<Ranking> rankings = new ArrayList<>();
  private long placeBytes;
  private boolean exhausted;

  TopValues(ValueOrder lead, boolean holdsBytes) {
    this.lead = lead;
    this.holdsBytes = holdsBytes;
  }

  @Override
  public void grow(int groups) {
    while (rankings.size() < groups) {
      rankings.add(new Ranking());
    }
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    Vector values = arguments.column(0);
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        offer(rankings.get(groups[row]), values, row, 1);
      }
    }
  }

  private void offer(Ranking ranking, Vector values, int row, long times) {
    List<Place> places = ranking.places;
    int at = places.size();
    for (; at > 0; at--) {
      int ahead = lead.compare(values, row, places.get(at - 1).value, 0);
      if (ahead == 0) {
        places.get(at - 1).times += times;
        return;
      } else if (ahead < 0) {
        break;
      }
    }
    if (at == PLACES || at == places.size() && ranking.worse > 0) {
      ranking.worse += times;
      return;
    }
    if (places.size() == PLACES) {
      ranking.worse += remove(ranking, PLACES - 1).times;
    }
    Vector value = values.select(new int[] {row}, 1);
    places.add(at, new Place(value, times));
    placeBytes += OBJECT_BYTES + value.byteSize();
  }

  private Place remove(Ranking ranking, int at) {
    Place place = ranking.places.remove(at);
    placeBytes -= OBJECT_BYTES + place.value.byteSize();
    return place;
  }

  @Override
  public void appendResult(int group, Vector out) {
    List<Place> places = rankings.get(group).places;
    if (places.isEmpty()) {
      out.appendNull();
    } else {
      out.append(places.getFirst().value, 0);
    }
  }

  /** Each value with its count and whether another follows; then the count of the worse ones. */
  @Override
  public void save(int group, ByteSink out) {
    Ranking ranking = rankings.get(group);
    int left = ranking.places.size();
    for (Place place : ranking.places) {
      Extreme.write(place.value, 0, out);
      out.writeUnsigned(2 * place.times + (--left > 0 ? 1 : 0));
    }
    if (!ranking.places.isEmpty()) {
      out.writeUnsigned(ranking.worse);
    }
  }

  private Ranking read(ByteSource in) {
    Ranking saved = new Ranking();
    for (boolean more = in.remaining() > 0; more; ) {
      Vector value = Extreme.read(holdsBytes, in);
      long word = in.readUnsigned();
      saved.places.add(new Place(value, word / 2));
      more = word % 2 == 1;
    }
    saved.worse = saved.places.isEmpty() ? 0 : in.readUnsigned();
    return saved;
  }

  @Override
  public void merge(int group, ByteSource in) {
    Ranking ranking = rankings.get(group);
    Ranking saved = read(in);
    saved.places.forEach(place -> offer(ranking, place.value, 0, place.times));
    // The values that the other only counted may lie anywhere below its last place.
    while (saved.worse > 0
        && lead.compare(ranking.places.getLast().value, 0, saved.places.getLast().value, 0) < 0) {
      ranking.worse += remove(ranking, ranking.places.size() - 1).times;
    }
    ranking.worse += saved.worse;
  }

  @Override
  public void subtract(int group, ByteSource in) {
    Ranking ranking = rankings.get(group);
    Ranking saved = read(in);
    int at = 0;
    for (Place gone : saved.places) {
      while (at < ranking.places.size()
          && lead.compare(ranking.places.get(at).value, 0, gone.value, 0) != 0) {
        at++;
      }
      if (at == ranking.places.size()) {
        ranking.worse -= gone.times;
      } else if (ranking.places.get(at).times == gone.times) {
        remove(ranking, at);
      } else {
        ranking.places.get(at++).times -= gone.times;
      }
    }
    // A saved ranking that earlier subtractions have shortened says nothing of the later places.
    while (saved.worse > 0 && ranking.places.size() > at) {
      ranking.worse += remove(ranking, at).times;
    }
    ranking.worse -= saved.worse;
    exhausted |= ranking.places.isEmpty() && ranking.worse > 0;
  }

  @Override
  public boolean isExhausted() {
    return exhausted;
  }

  @Override
  public long byteSize() {
    return (long) OBJECT_BYTES * rankings.size() + placeBytes;
  }
}

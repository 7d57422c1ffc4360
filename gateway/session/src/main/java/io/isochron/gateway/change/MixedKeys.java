package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The rows of an UPSERT whose key is DEFAULT, among others that give theirs. One thread. */
final class MixedKeys {
  private final TableWriter writer;
  private final Set<Integer> places;

  /** Whether each key so far was drawn. A list of VALUES has few enough. */
  private final Map<byte[], Boolean> met = new TreeMap<>(Arrays::compareUnsigned);

  private int next;

  MixedKeys(TableWriter writer, Set<Integer> places) {
    this.writer = writer;
    this.places = places;
  }

  /** Returns the statement's next changes, unless a drawn key belongs to another row too. */
  Batch requireNew(Batch changes) {
    if (places.isEmpty()) {
      return changes;
    }
    BytesVector drawn = new BytesVector(0);
    for (int row = 0; row < changes.rows(); row++) {
      byte[] key = changes.keys().get(row);
      boolean isDrawn = places.contains(next++);
      Boolean wasDrawn = met.put(key, isDrawn);
      if (wasDrawn != null && (wasDrawn || isDrawn)) {
        throw writer.duplicate(key);
      }
      if (isDrawn) {
        drawn.append(key);
      }
    }
    if (drawn.size() > 0) {
      writer.requireAbsent(drawn, true);
    }
    return changes;
  }
}

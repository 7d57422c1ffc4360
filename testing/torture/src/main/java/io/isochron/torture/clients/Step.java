package io.isochron.torture.clients;

import io.isochron.torture.history.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Some changes to one table, and how a client sends them. */
public record Step(Way way, List<Change> changes) {
  /** The statement that carries the changes. */
  public enum Way {
    UPSERT,
    /** Whole rows and deletes. */
    COPY,
    /** Only the key and the value. */
    COPY_OF_VALUES,
    /** Two COPYs at once, on other connections that have joined the write. */
    JOINED_COPIES,
    DELETE,
    UPDATE,
    /** Scans nothing, so on its own it takes its table only as it commits. */
    UPDATE_BY_KEY,
    ALTER
  }

  String table() {
    return changes.getFirst().table();
  }

  /** Changes to random keys. UPSERT and the COPYs begin with a row, so they change the table. */
  public static Step random(
      Trial trial, SplittableRandom random, Way way, String table, int count) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long key = Trial.key(random);
      changes.add(
          switch (way) {
            case UPSERT -> new Change.Put(table, key, trial.newValue());
            case COPY, JOINED_COPIES ->
                i > 0 && random.nextInt(5) == 0
                    ? new Change.Delete(table, key)
                    : new Change.Put(table, key, trial.newValue());
            case COPY_OF_VALUES -> new Change.Patch(table, key, trial.newValue());
            case DELETE -> new Change.Delete(table, key);
            case UPDATE -> new Change.Increase(table, key, key + random.nextInt(30));
            case UPDATE_BY_KEY -> new Change.Increase(table, key, key);
            case ALTER -> throw new IllegalArgumentException("ALTER has no keys");
          });
    }
    return new Step(way, changes);
  }
}

package io.isochron.testkit.engine;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.files.FileSet;
import io.isochron.engine.files.FolderEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The simplest engine: the model, saved whole at each checkpoint. Faults can be planted in it. */
public class PlainEngine implements EngineProvider {
  enum Fault {
    NONE,
    IGNORES_DELETES,
    SHOWS_LATER_SYS_TO,
    LOOKS_UP_THE_LATEST,
    SCANS_OUT_OF_ORDER,
    EXCLUDES_A_BOUNDS_END,
    DROPS_TOO_MUCH_HISTORY,
    KEEPS_DROPPED_HISTORY,
    SCANS_LAZILY,
    PUBLISHES_EARLY,
    CHECKPOINTS_IN_TWO_STEPS,
    VERIFIES_NOTHING,
    LEAKS_A_HANDLE
  }

  record Cell(int id, long number, byte[] bytes) {}

  record Row(List<Cell> cells) {}

  record Saved(long applied, long floor, List<Row> rows) {}

  private static final FileKind KIND = new FileKind("TEST");

  private final Fault fault;

  public PlainEngine() {
    this(Fault.NONE);
  }

  PlainEngine(Fault fault) {
    this.fault = fault;
  }

  @Override
  public String name() {
    return "plain";
  }

  @Override
  public Engine open(Disk disk, long memoryBytes) {
    return new FolderEngine(disk) {
      @Override
      protected Copy open(Disk folder) {
        return new PlainCopy(folder);
      }

      @Override
      protected Copy restore(Disk folder, Snapshot snapshot, BatchCursor versions) {
        PlainCopy copy = new PlainCopy(folder);
        copy.model.load(Cells.drain(versions));
        copy.applied = snapshot.delta();
        copy.floor = snapshot.historyFloor();
        copy.checkpoint();
        return copy;
      }
    };
  }

  private final class PlainCopy implements Copy {
    private final Disk folder;
    private final FileSet<Saved> files;
    private final Model model = new Model();
    private volatile long applied;
    private volatile long durable;
    private volatile long floor;

    PlainCopy(Disk folder) {
      this.folder = folder;
      files = new FileSet<>(folder, KIND, KIND, Saved.class);
      Saved saved = files.found().orElse(new Saved(0, 0, List.of()));
      applied = saved.applied;
      durable = applied;
      floor = saved.floor;
      model.load(saved.rows.stream().map(PlainEngine::cells).toList());
    }

    @Override
    public long applied() {
      return applied;
    }

    @Override
    public long durable() {
      return durable;
    }

    @Override
    public long historyFloor() {
      return floor;
    }

    @Override
    public void apply(long delta, Schema schema, BatchCursor changes) {
      if (fault == Fault.PUBLISHES_EARLY) {
        applied = delta;
      }
      List<SortedMap<Integer, Object>> rows = new ArrayList<>(Cells.drain(changes));
      if (fault == Fault.IGNORES_DELETES) {
        rows.removeIf(row -> row.get(ColumnIds.OP).equals(ColumnIds.DELETE));
      }
      model.apply(delta, rows);
      applied = delta;
    }

    @Override
    public List<StoredRow> lookup(long delta, BytesVector keys) {
      long at = fault == Fault.LOOKS_UP_THE_LATEST ? applied : delta;
      return FoundRows.inTurn(keys.size(), row -> model.lookup(at, Version.text(keys.get(row))));
    }

    @Override
    public BatchCursor scan(Scan scan) {
      if (fault == Fault.SCANS_LAZILY) {
        List<BatchCursor> started = new ArrayList<>();
        return () -> {
          if (started.isEmpty()) {
            started.add(scanNow(scan));
          }
          return started.getFirst().next();
        };
      }
      return scanNow(scan);
    }

    private BatchCursor scanNow(Scan scan) {
      long gone = fault == Fault.DROPS_TOO_MUCH_HISTORY && floor > 0 ? floor + 1 : floor;
      List<SortedMap<Integer, Object>> rows =
          model.scan(scan).stream()
              .filter(version -> version.to() > gone && !isWronglySkipped(scan, version))
              .map(version -> fault == Fault.SHOWS_LATER_SYS_TO ? unclipped(version) : version)
              .map(version -> version.cells(scan.columns()))
              .toList();
      return BatchCursor.of(
          Cells.batches(fault == Fault.SCANS_OUT_OF_ORDER ? rows.reversed() : rows, 1000));
    }

    private boolean isWronglySkipped(Scan scan, Version version) {
      return fault == Fault.EXCLUDES_A_BOUNDS_END
          && scan.bounds().stream()
              .anyMatch(
                  bound ->
                      bound instanceof Scan.LongBound(int id, _, long max)
                          && Objects.equals(version.values().get(id), max));
    }

    private Version unclipped(Version version) {
      KeyRange key = KeyRange.startingWith(Version.bytes(version.key()));
      return model.scan(Scan.history(version.from(), applied).within(key)).getFirst();
    }

    @Override
    public void checkpoint() {
      long delta = applied;
      long from = fault == Fault.KEEPS_DROPPED_HISTORY ? 0 : floor;
      List<Row> rows =
          model.scan(Scan.history(0, delta)).stream()
              .filter(version -> version.to() > from)
              .map(PlainEngine::row)
              .toList();
      if (fault == Fault.CHECKPOINTS_IN_TWO_STEPS) {
        files.commit(new Saved(delta, floor, List.of()), List.of());
      }
      files.commit(new Saved(delta, floor, rows), List.of());
      durable = delta;
      if (fault == Fault.LEAKS_A_HANDLE) {
        folder.open(folder.list().getFirst());
      }
    }

    @Override
    public boolean maintain() {
      return false;
    }

    @Override
    public void dropHistory(long newFloor) {
      floor = Math.max(floor, newFloor);
    }

    @Override
    public void verify() {
      if (fault != Fault.VERIFIES_NOTHING) {
        files.verify();
      }
    }

    @Override
    public void close() {}
  }

  private static Row row(Version version) {
    Map<Integer, Object> cells = version.cells(ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
    cells.putAll(version.values());
    return new Row(
        cells.entrySet().stream()
            .map(
                cell ->
                    cell.getValue() instanceof Long number
                        ? new Cell(cell.getKey(), number, Bytes.EMPTY)
                        : new Cell(cell.getKey(), 0, Version.bytes((String) cell.getValue())))
            .toList());
  }

  private static SortedMap<Integer, Object> cells(Row row) {
    SortedMap<Integer, Object> cells = new TreeMap<>();
    for (Cell cell : row.cells) {
      cells.put(cell.id, ColumnIds.holdsBytes(cell.id) ? Version.text(cell.bytes) : cell.number);
    }
    return cells;
  }
}

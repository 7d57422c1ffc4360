package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.run.StepsAhead;
import io.isochron.core.run.YieldPoint;
import io.isochron.engine.files.FileSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes and opens one copy's runs. Thread-safe. */
public final class RunStore {
  /** Rows that take no more than this, unpacked, stay in memory if the budget has room. */
  private static final int SMALL_BYTES = 256 << 10;

  private final FileSet<Manifest> files;
  private final Compression compression;
  private final HeapAllowance budget;
  private final MergePolicy policy;
  private final MergeRoom mergeRoom;
  private final LocatorPolicy locators;

  RunStore(
      FileSet<Manifest> files,
      Compression compression,
      HeapAllowance budget,
      MergePolicy policy,
      MergeRoom mergeRoom,
      LocatorPolicy locators) {
    this.locators = locators;
    this.mergeRoom = mergeRoom;
    this.policy = policy;
    this.files = files;
    this.compression = compression;
    this.budget = budget;
  }

  /** For a layout's side files. */
  public FileSet<?> files() {
    return files;
  }

  public MergePolicy policy() {
    return policy;
  }

  MergeRoom mergeRoom() {
    return mergeRoom;
  }

  public HeapAllowance budget() {
    return budget;
  }

  /**
   * Writes one run for each filter, of what that filter picks from each batch that it is lent. A
   * run may be empty. Each must be published or discarded.
   */
  List<Run> write(BatchCursor rows, List<Function<Batch, Picked>> filters) {
    List<Batch> head = new ArrayList<>();
    for (long bytes = 0; bytes <= SMALL_BYTES && budget.hasRoomFor(bytes); ) {
      Batch batch = rows.next();
      if (batch == null) {
        return filters.stream().map(it -> hold(head, it)).toList();
      }
      head.add(batch);
      bytes += batch.byteSize();
    }
    Consumer<Consumer<Batch>> all =
        output -> {
          head.forEach(output);
          // A chunk that another thread packs is needed after the next batch has been made.
          boolean reuses = !StepsAhead.areOffered();
          Batch batch = head.isEmpty() ? null : head.getLast();
          while ((batch = rows.next(reuses ? batch : null)) != null) {
            output.accept(batch);
            YieldPoint.pass();
          }
        };
    List<Run> runs = new ArrayList<>();
    try {
      writeFiles(all, filters, new ArrayList<>(), runs);
      return runs;
    } catch (RuntimeException e) {
      runs.forEach(this::discard);
      throw e;
    }
  }

  /** Opens a file for each filter, one within the other, and at the bottom feeds them all. */
  private void writeFiles(
      Consumer<Consumer<Batch>> rows,
      List<Function<Batch, Picked>> filters,
      List<Consumer<Batch>> outputs,
      List<Run> written) {
    if (outputs.size() == filters.size()) {
      rows.accept(batch -> outputs.forEach(output -> output.accept(batch)));
      return;
    }
    Function<Batch, Picked> filter = filters.get(outputs.size());
    Run.Place place =
        writeFile(
            writer -> {
              outputs.add(batch -> writer.add(filter.apply(batch)));
              writeFiles(rows, filters, outputs, written);
            });
    written.addFirst(new Run(place, compression, budget));
  }

  private Run.Place writeFile(Consumer<RunWriter> content) {
    long number =
        files.write(
            file -> {
              RunWriter writer = new RunWriter(file::append, compression);
              content.accept(writer);
              file.finish(RunIndex.CODEC, writer.finish());
            });
    return openFile(number);
  }

  private Run hold(List<Batch> rows, Function<Batch, Picked> filter) {
    ByteSink blocks = new ByteSink();
    RunWriter.Output output =
        (bytes, from, length) -> {
          blocks.write(bytes, from, length);
          return new BlockRef(blocks.size() - length, length);
        };
    RunWriter writer = new RunWriter(output, Compression.NONE);
    rows.forEach(batch -> writer.add(filter.apply(batch)));
    RunIndex index = writer.finish();
    byte[] held = blocks.toArray();
    Blocks reader =
        (block, _) ->
            new ByteSource(held, (int) block.position(), (int) block.position() + block.length());
    return new Run(new Run.Place(index, reader, 0, null, held.length), compression, budget);
  }

  /** Moves a run to a file, chunk for chunk, if it is in memory. Returns the file's number. */
  long persist(Run run) {
    if (run.number() == 0) {
      run.moveTo(
          writeFile(
              writer -> {
                for (int i = 0; i < run.chunks().size(); i++) {
                  writer.addChunk(Picked.all(run.chunk(i).read(run.ids())));
                }
              }));
    }
    return run.number();
  }

  boolean wantsLocator(Run run) {
    return locators.wants(run);
  }

  void locate(Run run) {
    run.locate(files);
    locators.count(1);
    run.onRelease(() -> locators.count(-1));
  }

  Run open(long number) {
    return new Run(openFile(number), compression, budget);
  }

  private Run.Place openFile(long number) {
    BlockReader file = files.open(number);
    try {
      return new Run.Place(RunIndex.CODEC.read(file.footer()), file::read, number, file, 0);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Gives up a run that no later checkpoint will name. Reads that hold it can finish. */
  void discard(Run run) {
    run.release();
    if (run.number() != 0) {
      files.retire(run.number());
    }
    Locator locator = run.locator();
    if (locator != null) {
      files.retire(locator.number);
    }
  }
}

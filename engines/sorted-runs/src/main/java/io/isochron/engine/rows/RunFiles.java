package io.isochron.engine.rows;

import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.engine.files.FileSet;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes, opens and commits one copy's runs. A call that fails leaves no file or handle behind. */
final class RunFiles {
  private static final FileKind MANIFEST = new FileKind("RUNM");
  private static final FileKind RUN = new FileKind("RUNS");

  record Manifest(long applied, long floor, List<Long> current, List<Long> history) {
    static Manifest of(long applied, long floor, Runs runs) {
      return new Manifest(applied, floor, numbers(runs.current()), numbers(runs.history()));
    }

    private static List<Long> numbers(List<Run> runs) {
      return runs.stream().map(run -> ((FileRun) run).number).toList();
    }

    List<Long> files() {
      return Stream.concat(current.stream(), history.stream()).toList();
    }
  }

  private final FileSet<Manifest> files;
  private final RunMemory memory;
  private volatile Paging paging;
  private volatile Manifest committed;

  RunFiles(Disk folder, RunMemory memory, Paging paging) {
    this.memory = memory;
    this.paging = paging;
    files = new FileSet<>(folder, MANIFEST, RUN, Manifest.class);
    committed = files.found().orElse(Manifest.of(0, 0, Runs.NONE));
  }

  Paging paging() {
    return paging;
  }

  /** Has later runs filter a composite key's first column. A table's key never changes. */
  void learnKey(Schema schema) {
    if (paging.firstWidth() == null && schema.keyIds().size() > 1) {
      paging = paging.withFirstWidth(KeyCodec.width(schema.keyColumns().getFirst().type()));
    }
  }

  Manifest committed() {
    return committed;
  }

  Runs openCommitted() {
    Runs runs = new Runs(new ArrayList<>(), new ArrayList<>());
    try {
      committed.current.forEach(number -> runs.current().add(open(number)));
      committed.history.forEach(number -> runs.history().add(open(number)));
      return runs;
    } catch (IsochronException e) {
      runs.release();
      throw e;
    }
  }

  private Run open(long number) {
    BlockReader reader = files.open(number);
    try {
      Footer footer = Footer.CODEC.read(reader.footer());
      if (footer.firstWidth() != null) {
        paging = paging.withFirstWidth(footer.firstWidth());
      }
      return new FileRun(number, reader, footer, memory);
    } catch (IsochronException e) {
      reader.close();
      throw e;
    }
  }

  /** Writes a run of current entries and one of history. An empty one makes no file. */
  Runs write(BiConsumer<Consumer<PackedRows>, Consumer<PackedRows>> content) {
    List<Run> history = new ArrayList<>();
    try {
      return new Runs(
          writeOne(current -> history.addAll(writeOne(ended -> content.accept(current, ended)))),
          history);
    } catch (IsochronException e) {
      history.forEach(Run::release);
      history.forEach(this::retire);
      throw e;
    }
  }

  /** Writes one run, or none if it is empty. */
  List<Run> writeOne(Consumer<Consumer<PackedRows>> content) {
    List<Footer> written = new ArrayList<>(1);
    long number =
        files.write(
            blocks -> {
              RunWriter writer = new RunWriter(FileRun.sink(blocks), paging);
              content.accept(writer::add);
              Footer footer = writer.finish();
              if (footer.entries() > 0) {
                blocks.finish(Footer.CODEC, footer);
                written.add(footer);
              }
            });
    if (written.isEmpty()) {
      files.retire(number);
      return List.of();
    }
    return List.of(new FileRun(number, files.open(number), written.getFirst(), memory));
  }

  /** Gives up the file of a run that has been replaced. */
  void retire(Run run) {
    if (run instanceof FileRun file) {
      files.retire(file.number);
    }
  }

  void commit(Manifest manifest) {
    files.commit(manifest, manifest.files());
    committed = manifest;
  }

  /** Checks the committed files, and those of these runs that are newer. */
  void verify(List<Run> runs) {
    files.verify();
    List<Long> checked = committed.files();
    for (Run run : runs) {
      if (run instanceof FileRun file && !checked.contains(file.number)) {
        RunMerge entries = new RunMerge(List.of(run));
        while (entries.advance()) {
          // Reading a block checks it, and a large row is read only if it is asked for.
          entries.parts.forEach(part -> part.stretch().data());
        }
      }
    }
  }
}

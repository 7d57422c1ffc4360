package io.isochron.host.read;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.host.cold.Exports;
import io.isochron.host.cold.VersionDigest;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a scan's rows into the pages that its {@link Program} asks for. */
final class Programs {
  private final Fragments fragments;

  private final Exports exports;

  Programs(Fragments fragments, Exports exports) {
    this.exports = exports;
    this.fragments = fragments;
  }

  /** Whether a program uses the cold store. */
  static boolean movesHistory(Program program) {
    return program instanceof Program.Export
        || program instanceof Program.Confirm
        || program instanceof Program.Weigh;
  }

  /** Whether a program's answer is taken as the word of its copy's family of engines. */
  static boolean vouches(Program program) {
    return movesHistory(program)
        || program instanceof Program.Digest
        || program instanceof Program.Sum
        || program instanceof Program.Versions versions && versions.vouches();
  }

  /** Roughly what a program takes while it waits. A join's small side may travel in it. */
  static long byteSize(Program program) {
    return program instanceof Program.Fragment fragment ? fragment.bytes().length : 0;
  }

  /** Runs a program on the rows of a scan, whose copy {@code lookUp} reads at the last delta. */
  PageCursor run(
      ReadCalls.OpenScan request,
      BatchCursor rows,
      Function<byte[], StoredRow> lookUp,
      Hold memory,
      Runnable check) {
    return switch (request.program()) {
      case Program.Fragment fragment -> fragments.run(fragment.bytes(), rows, memory, check);
      case Program.Versions _ -> new VersionPages(rows);
      case Program.Digest(long salt) -> onePage(ScrubDigest.of(rows, salt, lookUp).bytes());
      case Program.Sum _ -> onePage(Codec.of(VersionDigest.class).encode(VersionDigest.of(rows)));
      case Program.Cut cut ->
          onePage(
              Codec.versioned(Program.Cuts.class).encode(Exports.cut(request.scan(), cut, rows)));
      case Program.Weigh weigh ->
          onePage(
              Codec.versioned(Program.Size.class)
                  .encode(Exports.weigh(request.scan(), weigh, rows)));
      case Program.Export export ->
          onePage(
              Codec.versioned(Program.Files.class)
                  .encode(exports.write(request.copy(), request.scan(), export, rows)));
      case Program.Confirm confirm -> {
        exports.confirm(request.copy(), request.scan(), confirm.files(), confirm.thinning(), rows);
        yield onePage(Bytes.EMPTY);
      }
    };
  }

  private static PageCursor onePage(byte[] bytes) {
    return listed(List.of(new Page(bytes, null)));
  }

  static PageCursor listed(List<Page> all) {
    Iterator<Page> rest = all.iterator();
    return pages(() -> rest.hasNext() ? rest.next() : null);
  }

  private static PageCursor pages(Supplier<@Nullable Page> next) {
    return new PageCursor() {
      @Override
      public @Nullable Page next() {
        return next.get();
      }

      @Override
      public void close() {}
    };
  }
}

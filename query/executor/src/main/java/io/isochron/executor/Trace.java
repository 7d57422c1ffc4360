package io.isochron.executor;

import io.isochron.executor.exchange.Parts;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What EXPLAIN ANALYZE shows: the steps that one run really opened, each under the one that read
 * it. They can differ from the plan's, since joins decide how to run from the rows that they meet.
 */
final class Trace {
  private final LongSupplier nanoTime;
  private final Line root = new Line("");
  private final Thread leader = Thread.currentThread();
  private Line current = root;

  private static final class Line {
    final String label;
    final IdentityHashMap<Object, Line> byStep = new IdentityHashMap<>();
    final List<Line> inputs = new ArrayList<>();
    final AtomicLong rows = new AtomicLong();
    final AtomicLong nanos = new AtomicLong();
    final AtomicLong unendedParts = new AtomicLong();
    long opened;

    Line(String label) {
      this.label = label;
    }

    Line input(Object step, String inputLabel) {
      return byStep.computeIfAbsent(
          step,
          _ -> {
            inputs.add(new Line(inputLabel));
            return inputs.getLast();
          });
    }

    void print(String indent, List<String> out) {
      out.add(
          String.format(
              Locale.ROOT,
              "%s%s  (rows=%d time=%.3f ms%s%s)",
              indent,
              label,
              rows.get(),
              nanos.get() / 1e6,
              opened > 1 ? " loops=" + opened : "",
              unendedParts.get() > 0 ? ", stopped early" : ""));
      inputs.forEach(input -> input.print(indent + "  ", out));
    }
  }

  Trace(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Opens a step's rows, and counts them and the time that all threads spend getting them. */
  Parts open(Object step, String label, Supplier<Parts> start) {
    Line line = current.input(step, label);
    line.opened++;
    line.unendedParts.incrementAndGet();
    Parts parts = within(line, start);
    return Parts.lazy(
            () -> {
              line.unendedParts.addAndGet(within(line, parts::count) - 1L);
              return new Parts.Fixed(
                  parts.count(),
                  (part, task) -> counted(line, within(line, () -> parts.open(part, task))),
                  parts.isLight());
            })
        .onClose(parts::close);
  }

  private RowCursor counted(Line line, RowCursor source) {
    boolean[] ended = {false};
    RowCursor counted =
        () -> {
          Rows rows = Trace.this.<@Nullable Rows>within(line, source::next);
          if (rows != null) {
            line.rows.addAndGet(rows.count());
          } else if (!ended[0]) {
            ended[0] = true;
            line.unendedParts.decrementAndGet();
          }
          return rows;
        };
    return counted.onClose(source::close);
  }

  /** Only the query's own thread opens steps. */
  private <T extends @Nullable Object> T within(Line line, Supplier<T> work) {
    Line outer = Thread.currentThread().equals(leader) ? current : null;
    if (outer != null) {
      current = line;
    }
    long began = nanoTime.getAsLong();
    try {
      return work.get();
    } finally {
      line.nanos.addAndGet(nanoTime.getAsLong() - began);
      if (outer != null) {
        current = outer;
      }
    }
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    root.inputs.forEach(line -> line.print("", lines));
    return lines;
  }
}

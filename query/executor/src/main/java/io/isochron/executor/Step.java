package io.isochron.executor;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One operator of a prepared query.
 *
 * @param start gives its rows for a run; if that throws, it has left nothing open
 */
record Step(String label, List<Step> inputs, Function<Run, RowCursor> start) {
  /** A step that changes each batch of this one. */
  Step map(String newLabel, Function<Evaluators, UnaryOperator<Rows>> transform) {
    return new Step(
        newLabel,
        List.of(this),
        run -> {
          UnaryOperator<Rows> ready = transform.apply(run.evaluators());
          return run.open(this).map(ready);
        });
  }

  List<String> explain() {
    List<String> lines = new ArrayList<>(List.of(label));
    inputs.forEach(input -> input.explain().forEach(line -> lines.add("  " + line)));
    return lines;
  }
}

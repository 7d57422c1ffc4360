package io.isochron.executor;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.plan.Expr;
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
record Step(String label, List<Step> inputs, Function<Run, Parts> start) {
  /** A step whose rows are one stream, which the query's own thread reads. */
  static Step serial(String label, List<Step> inputs, Function<Run, RowCursor> start) {
    return new Step(label, inputs, run -> Parts.of(start.apply(run)));
  }

  /** A step that changes each batch of this one, by evaluating these expressions. */
  Step map(String newLabel, List<Expr> exprs, Function<Evaluators, UnaryOperator<Rows>> transform) {
    Externals externals = Externals.of(exprs);
    return new Step(
        newLabel,
        List.of(this),
        run ->
            run.evaluating(externals, _ -> run.inputOf(externals, run.parts(this)).map(transform)));
  }

  List<String> explain() {
    List<String> lines = new ArrayList<>(List.of(label));
    inputs.forEach(input -> input.explain().forEach(line -> lines.add("  " + line)));
    return lines;
  }
}

package io.isochron.executor;

import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.value;
import static io.isochron.executor.function.Functions.call;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.pgvalues.PgTypes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FunctionTest {
  private static final Map<String, Kind> KINDS =
      Map.of(
          "bool",
          Kind.BOOLEAN,
          "int2",
          Kind.SMALLINT,
          "int4",
          Kind.INTEGER,
          "int8",
          Kind.BIGINT,
          "numeric",
          Kind.DECIMAL,
          "float8",
          Kind.DOUBLE);

  @Test
  void callsAndCastsGivePostgresAnswers() throws IOException {
    List<String> differences = new ArrayList<>();
    try (BufferedReader cases =
        new BufferedReader(
            new InputStreamReader(FunctionTest.class.getResourceAsStream("calls.tsv"), UTF_8))) {
      List<String> lines = cases.lines().filter(line -> !line.startsWith("--")).toList();
      assertThat(lines).isNotEmpty();
      for (String line : lines) {
        List<String> fields = List.of(line.split("\t", -1));
        String answer = answer(fields.getFirst(), fields.subList(1, fields.size() - 1));
        if (!answer.equals(fields.getLast())) {
          differences.add(line + "\tbut got\t" + answer);
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  /** The arguments come as columns, beside a row of NULLs, so nothing is treated as a constant. */
  private static String answer(String name, List<String> arguments) {
    List<DataType> types =
        arguments.stream().map(it -> type(it.substring(0, it.indexOf(':')))).toList();
    List<Expr> row =
        IntStream.range(0, types.size())
            .mapToObj(i -> value(types.get(i), arguments.get(i).split(":", 2)[1]))
            .toList();
    Plan input =
        new Plan.Values(types, List.of(types.stream().map(it -> value(it, null)).toList(), row));
    FakeCluster cluster = new FakeCluster();
    cluster.zone = ZoneId.of("America/New_York");
    try {
      Expr call = resolve(name, ExprTrees.columns(types));
      return PgTypes.name(call.type()) + ":" + cluster.run(select(input, call)).getLast();
    } catch (IsochronException e) {
      return e.state().code();
    }
  }

  private static Expr resolve(String name, List<Expr> arguments) {
    if (name.startsWith("::")) {
      return Exprs.cast(arguments.getFirst(), type(name.substring(2)));
    }
    return Stream.of(Comparison.values())
        .filter(comparison -> comparison.symbol().equals(name))
        .findAny()
        .map(comparison -> Exprs.compare(comparison, arguments.getFirst(), arguments.getLast()))
        .orElseGet(() -> call(name, arguments));
  }

  private static DataType type(String name) {
    String[] parts = name.split("[(,)]", -1);
    Kind kind =
        KINDS.containsKey(parts[0])
            ? KINDS.get(parts[0])
            : Kind.valueOf(parts[0].toUpperCase(Locale.ROOT));
    return new DataType(
        kind,
        parts.length > 2 ? Integer.parseInt(parts[1]) : 0,
        parts.length > 3 ? Integer.parseInt(parts[2]) : 0);
  }
}

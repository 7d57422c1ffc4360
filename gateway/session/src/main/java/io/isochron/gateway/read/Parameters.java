package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.statement.Operand;
import java.time.ZoneId;
import java.util.List;

/** The values of a statement's parameters, each a vector of one row in its type. */
public record Parameters(List<DataType> types, Vector[] values) {
  public static final Parameters NONE = new Parameters(List.of(), new Vector[0]);

  public Vector get(int index) {
    if (index >= values.length) {
      throw SqlState.UNDEFINED_PARAMETER.error("there is no parameter $" + (index + 1));
    }
    return values[index];
  }

  /** A delta or an instant that a statement gives as a literal or a parameter of any type. */
  long evaluate(Operand operand, DataType type, ZoneId zone, CatalogState state) {
    ByteSink text = new ByteSink();
    switch (operand) {
      case Operand.Tag(String tag) -> {
        return state.tag(tag).delta();
      }
      case Operand.ReadDelta _ ->
          throw new IllegalStateException("only a snapshot knows its delta");
      case Operand.Literal(String literal) -> text.write(literal.getBytes(UTF_8));
      case Operand.Parameter(int index) -> {
        if (get(index).isNull(0)) {
          throw SqlState.INVALID_PARAMETER.error("the delta or time to read at must not be NULL");
        }
        ValueFormats.text(types.get(index), zone).write(get(index), 0, text);
      }
    }
    LongVector value = new LongVector(1);
    ValueFormats.text(type, zone).parse(text.array(), 0, text.size(), value);
    return value.get(0);
  }
}

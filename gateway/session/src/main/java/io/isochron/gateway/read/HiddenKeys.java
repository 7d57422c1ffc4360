package io.isochron.gateway.read;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.sql.VolatileFunction;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes the schema of a table that has no primary key. */
public final class HiddenKeys {
  private HiddenKeys() {}

  /** The same columns and rules, with a hidden key in place of any other. */
  public static Schema of(Schema schema, int nthColumn) {
    Column key =
        new Column(ColumnIds.of(nthColumn, true), Schema.HIDDEN_KEY, DataType.UUID, true, null);
    String call = VolatileFunction.SYS_NEW_ROW.sqlName() + "()";
    List<Constraint> others =
        schema.constraints().stream().filter(it -> !(it instanceof Constraint.PrimaryKey)).toList();
    return new Schema(
            Stream.concat(schema.columns().stream(), Stream.of(key)).toList(),
            List.of(key.id()),
            0,
            schema.defaults(),
            others,
            schema.shards(),
            schema.fillings(),
            schema.newerBy())
        .withDefault(
            key,
            null,
            new ComputedDefault(
                new StoredExpression(call, "UTC", Map.of(), Map.of()),
                ComputedDefault.Identity.NONE));
  }
}

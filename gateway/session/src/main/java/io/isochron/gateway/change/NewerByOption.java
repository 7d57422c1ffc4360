package io.isochron.gateway.change;

import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.value.ValueOrder;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.NewerBy;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Source;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The option {@code newer_by}: a column that no upsert may lower. */
final class NewerByOption {
  static final String NAME = "newer_by";

  private NewerByOption() {}

  /** Takes a name as SQL reads it, or null for no column. Blocks. */
  static void set(HeldTable held, @Nullable String written) {
    Column column = written == null ? null : columnOf(held.table(), written);
    if (held.schema().newerBy() != (column == null ? 0 : column.id())) {
      Format.requireVersion(5, NAME);

      held.session().transaction().dependsOnRowsOf(held.table().id());
      held.change(new ConstraintChange.SetNewerBy(column == null ? null : column.name()));
    }
  }

  private static Column columnOf(Table table, String written) {
    Tokens tokens = new Source(written, 0).tokens();
    Column column = table.column(tokens.name());
    tokens.expect(Token.Kind.END);
    if (table.schema().hasHiddenKey()) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "newer_by needs a primary key, since no row of \"%s\" replaces another without one"
              .formatted(table.name()));
    } else if (table.schema().isKey(column)) {
      throw SqlState.INVALID_PARAMETER.error(
          "newer_by cannot name a column of the primary key, which no upsert changes");
    }
    requireOrdered(column.type());
    return column;
  }

  static void requireOrdered(DataType type) {
    if (type.scalar().equals(DataType.JSON)) {
      throw SqlState.UNDEFINED_OBJECT.error(
          "type json has no order, so newer_by cannot name such a column");
    }
  }

  static NewerBy.Order order(Schema schema) {
    return ValueOrder.of(schema.column(schema.newerBy()).type())::compare;
  }

  /** Whether a statement's upserts give the column a value, and so may be late. */
  static boolean concerns(SessionState session, Table table, ChangeLayout layout) {
    int column = table.schema().newerBy();
    return column != 0
        && Arrays.binarySearch(layout.omittedIds(), column) < 0
        && !layout.generatesKeys()
        && !session.settings().replaces(table.id());
  }
}

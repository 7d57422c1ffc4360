package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions of one select list that give a row for each element of an array. They go in step.
 */
final class Expansion {
  private final Workspace workspace;
  private final List<Expr> sizes = new ArrayList<>();
  private final List<Definition<Expr>> elements = new ArrayList<>();
  private Expr.@Nullable Input index;

  Expansion(Workspace workspace) {
    this.workspace = workspace;
  }

  /** The column that will count from 1 to at least this. */
  Expr upTo(Expr size) {
    sizes.add(size);
    if (index == null) {
      index = workspace.newColumn(DataType.INTEGER);
    }
    return index;
  }

  /** The column that will go through an array's elements. */
  Expr elementOf(Expr array) {
    for (Definition<Expr> known : elements) {
      if (known.value().equals(array)) {
        return known.column();
      }
    }
    var _ = upTo(Expr.Literal.of(DataType.INTEGER, 0));
    elements.add(new Definition<>(workspace.newColumn(array.type().element()), array));
    return elements.getLast().column();
  }

  boolean isEmpty() {
    return sizes.isEmpty();
  }

  Node over(Node input) {
    return index == null
        ? input
        : new Node.Repeat(input, Functions.call("greatest", sizes), index, List.copyOf(elements));
  }
}

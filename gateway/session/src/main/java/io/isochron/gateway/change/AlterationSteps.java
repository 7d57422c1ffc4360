package io.isochron.gateway.change;

import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.DefaultDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders the changes of one ALTER TABLE so that every USING reads the row as it was before the
 * statement. The changes of type are one step, and any other is a step by itself.
 */
final class AlterationSteps {
  /**
   * Changes that are made together.
   *
   * @param onlyDependents for a DROP COLUMN, that the column itself stays until a USING has read it
   */
  record Step(List<Alteration> changes, boolean onlyDependents) {}

  private AlterationSteps() {}

  /** The changes come in the order of their passes. */
  static List<Step> of(List<Alteration> changes) {
    List<Alteration> ofTypes =
        changes.stream().filter(it -> it.pass() == Alteration.Pass.SET_TYPE).toList();
    Set<String> read = onlyRead(ofTypes);
    List<Alteration> together = filledTogether(changes);
    List<Step> steps = new ArrayList<>();
    List<Step> later = new ArrayList<>();
    for (Alteration change : changes) {
      boolean isRead = change instanceof Alteration.DropColumn drop && read.contains(drop.column());
      if (change.pass() == Alteration.Pass.DROP) {
        steps.add(new Step(List.of(change), isRead));
      }
      if (together.contains(change)) {
        if (later.stream().noneMatch(it -> it.changes().equals(together))) {
          later.add(new Step(together, false));
        }
      } else if (isRead
          || change.pass() != Alteration.Pass.DROP && change.pass() != Alteration.Pass.SET_TYPE) {
        later.add(new Step(List.of(change), false));
      }
    }
    if (!ofTypes.isEmpty()) {
      steps.add(new Step(ofTypes, false));
    }
    steps.addAll(later);
    return steps;
  }

  /** The added columns, if a default may read the number that another draws for the same row. */
  private static List<Alteration> filledTogether(List<Alteration> changes) {
    Set<String> names = new HashSet<>();
    for (Alteration change : changes) {
      if (change instanceof Alteration.AddColumn add
          && add.column().byDefault() instanceof DefaultDefinition.Expression(var source)) {
        addNames(source.tokens(), names);
      }
    }
    return VolatileFunction.READING.stream().anyMatch(it -> names.contains(it.sqlName()))
        ? changes.stream().filter(Alteration.AddColumn.class::isInstance).toList()
        : List.of();
  }

  /** The names in the USING clauses, less those of the columns that change their types. */
  private static Set<String> onlyRead(List<Alteration> changes) {
    Set<String> names = new HashSet<>();
    Set<String> changed = new HashSet<>();
    for (Alteration change : changes) {
      if (change instanceof Alteration.SetType(String column, _, var using)) {
        changed.add(column);
        if (using != null) {
          addNames(using.tokens(), names);
        }
      }
    }
    names.removeAll(changed);
    return names;
  }

  private static void addNames(Tokens tokens, Set<String> names) {
    while (!tokens.atEnd()) {
      Token token = tokens.next();
      if (token.isName()) {
        names.add(token.text());
      }
    }
  }
}

package io.isochron.sql.statement;

import io.isochron.core.schema.ComputedDefault.Identity;
import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads DEFAULT and GENERATED AS IDENTITY, in a column's definition and in ALTER COLUMN. */
final class DefaultClauses {
  /** The words that may follow a default in a column's definition. */
  private static final Set<String> AFTER_DEFAULT =
      Keywords.of("not null primary unique check references constraint default generated collate");

  private static final Set<String> OF_IDENTITY =
      Keywords.of("generated increment minvalue maxvalue no start cache cycle");

  private static final Map<String, DataType> SERIALS =
      Map.of(
          "smallserial",
          DataType.SMALLINT,
          "serial2",
          DataType.SMALLINT,
          "serial",
          DataType.INTEGER,
          "serial4",
          DataType.INTEGER,
          "bigserial",
          DataType.BIGINT,
          "serial8",
          DataType.BIGINT);

  private DefaultClauses() {}

  /** Reads the name of a serial type, if that comes next, and gives the type of its values. */
  static @Nullable DataType serial(Tokens tokens) {
    return tokens.peek().isAny(SERIALS.keySet()) ? SERIALS.get(tokens.next().text()) : null;
  }

  /** Reads a column's default; null if none comes next. */
  static @Nullable DefaultDefinition read(Tokens tokens) {
    if (tokens.accept("default")) {
      return new DefaultDefinition.Expression(Source.ofExpression(tokens, AFTER_DEFAULT));
    }
    return tokens.accept("generated") ? identity(tokens) : null;
  }

  private static DefaultDefinition identity(Tokens tokens) {
    Identity kind = kind(tokens);
    if (tokens.at("as", "(")) {
      throw tokens.unsupported("a column that is generated from others");
    }
    tokens.expect("as", "identity");
    SequenceClauses clauses = SequenceClauses.NONE;
    if (tokens.accept("(")) {
      clauses = SequenceStatements.options(tokens, true);
      tokens.expect(")");
    }
    return new DefaultDefinition.Numbered(kind, clauses);
  }

  private static Identity kind(Tokens tokens) {
    if (tokens.accept("always")) {
      return Identity.ALWAYS;
    }
    tokens.expect("by", "default");
    return Identity.BY_DEFAULT;
  }

  /** Reads an ALTER COLUMN that is about a default; null, having taken nothing, for all else. */
  static @Nullable ConstraintAlteration alteration(Tokens tokens) {
    int name = tokens.at("alter", "column") ? 2 : 1;
    if (!tokens.at("alter") || !isAboutDefault(tokens.peek(name + 1), tokens.peek(name + 2))) {
      return null;
    }
    tokens.expect("alter");
    tokens.accept("column");
    String column = tokens.name();
    if (tokens.accept("set", "default")) {
      return new ConstraintAlteration.SetDefault(
          column, new DefaultDefinition.Expression(Source.ofExpression(tokens, Set.of())));
    } else if (tokens.accept("drop", "default")) {
      return new ConstraintAlteration.SetDefault(column, DefaultDefinition.NONE);
    } else if (tokens.accept("add", "generated")) {
      return new ConstraintAlteration.SetDefault(column, identity(tokens));
    } else if (tokens.accept("drop", "identity")) {
      return new ConstraintAlteration.DropIdentity(column, tokens.accept("if", "exists"));
    }
    Identity kind = null;
    SequenceStatements options = new SequenceStatements(tokens);
    while (tokens.at("restart") || tokens.accept("set")) {
      if (tokens.accept("generated")) {
        kind = kind(tokens);
      } else {
        options.option();
      }
    }
    return new ConstraintAlteration.AlterIdentity(column, kind, options.clauses());
  }

  private static boolean isAboutDefault(Token verb, Token object) {
    return verb.is("restart")
        || verb.is("set") && (object.is("default") || object.isAny(OF_IDENTITY))
        || verb.is("drop") && (object.is("default") || object.is("identity"))
        || verb.is("add") && object.is("generated");
  }
}

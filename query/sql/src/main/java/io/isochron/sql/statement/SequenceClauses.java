package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a statement says of a sequence. Whatever it does not say is null or absent.
 *
 * @param numbers empty for NO MINVALUE, NO MAXVALUE and a RESTART without a number
 * @param ownedBy the parts of a column's qualified name; none for OWNED BY NONE
 * @param name that of SEQUENCE NAME or RENAME TO
 */
public record SequenceClauses(
    @Nullable DataType type,
    Map<Option, OptionalLong> numbers,
    @Nullable Boolean cycles,
    @Nullable List<String> ownedBy,
    @Nullable TableName name) {
  public static final SequenceClauses NONE = new SequenceClauses(null, Map.of(), null, null, null);

  /** The options that take a number. */
  public enum Option {
    INCREMENT,
    MINVALUE,
    MAXVALUE,
    START,
    RESTART,
    CACHE
  }

  public static SequenceClauses renaming(String to) {
    return new SequenceClauses(null, Map.of(), null, null, new TableName(null, to));
  }
}

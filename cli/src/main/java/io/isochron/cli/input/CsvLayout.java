package io.isochron.cli.input;

import io.isochron.cli.wire.WireConnection.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one CSV file is laid out.
 *
 * @param firstLine where the rows begin, from 1
 * @param fields the column for each cell of a row, or null where there is none
 * @param header its cells, or none if there is no header
 * @param trim whether blanks around unquoted text are padding
 * @param quotesAll whether even numbers and dates are quoted, so that NULL may be written {@code
 *     ""}
 */
record CsvLayout(
    char delimiter,
    long firstLine,
    List<@Nullable Field> fields,
    List<String> header,
    boolean trim,
    boolean quotesAll) {}

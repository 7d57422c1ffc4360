package io.isochron.coordinator.receipts;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.Octets;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a receipt hashes is written as COPY writes a row of text in UTC. One thread at a time.
 */
final class Lines {
  private final CopyWriter writer;
  private final List<DataType> types;

  Lines(List<DataType> types) {
    this.types = types;
    writer =
        new CopyWriter(
            CopyOptions.of(Map.of()), Collections.nCopies(types.size(), ""), types, ZoneOffset.UTC);
  }

  /** Appends a line, with its end. */
  void write(Vector[] columns, int row, ByteSink out) {
    writer.row(columns, row, out);
  }

  /** The same for some numbers, texts, digests, instants and nulls. */
  void write(ByteSink out, @Nullable Object... fields) {
    Vector[] columns = new Vector[fields.length];
    for (int i = 0; i < fields.length; i++) {
      Vector column = types.get(i).newVector(1);
      switch (fields[i]) {
        case null -> column.appendNull();
        case Long number -> ((LongVector) column).append(number);
        case Instant time ->
            ((LongVector) column).append(ChronoUnit.MICROS.between(Instant.EPOCH, time));
        case Object text -> ((BytesVector) column).append(text.toString().getBytes(UTF_8));
      }
      columns[i] = column;
    }
    write(columns, 0, out);
  }

  Octets digest(@Nullable Object... fields) {
    ByteSink line = new ByteSink();
    write(line, fields);
    return Octets.digestOf(line.toArray());
  }
}

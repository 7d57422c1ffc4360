package io.isochron.loader.input;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.error.IsochronException;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyReader;
import io.isochron.pgvalues.CopyRows;
import io.isochron.pgvalues.CopySplitter;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Parses COPY data here, exactly as a gateway would, and with its errors. One thread at a time. */
public final class LocalCopy implements Sink {
  private final CopySplitter splitter;

  /** The fields are in the order of the data. */
  public LocalCopy(
      String table,
      List<Field> fields,
      Map<String, String> options,
      ZoneId zone,
      Consumer<CopyRows> rows) {
    CopyReader reader = reader(table, fields, options, zone);
    splitter = reader.splitter(segment -> rows.accept(reader.parse(segment)));
  }

  static CopyReader reader(
      String table, List<Field> fields, Map<String, String> options, ZoneId zone) {
    Map<String, List<String>> given = new HashMap<>();
    options.forEach((name, value) -> given.put(name, List.of(value)));
    return new CopyReader(
        CopyOptions.of(given),
        table,
        TableColumns.names(fields),
        fields.stream().map(Field::type).toList(),
        Map.of(),
        zone);
  }

  @Override
  public void write(ByteBuffer bytes) throws ServerError {
    asServer(() -> splitter.feed(bytes));
  }

  public void finish() throws ServerError {
    asServer(splitter::finish);
  }

  private static void asServer(Runnable step) throws ServerError {
    try {
      step.run();
    } catch (IsochronException e) {
      throw new ServerError(e);
    }
  }
}

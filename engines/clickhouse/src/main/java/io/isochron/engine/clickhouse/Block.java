package io.isochron.engine.clickhouse;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rows in the format {@code Native}, which lies column by column. So a request that is cut short
 * adds nothing, whereas the server would keep the first rows of any format that lies row by row.
 */
final class Block {
  /** A column of a table. Its name needs no quotes. */
  record Column(String name, WireType type) {
    String definition() {
      return name + " " + type.name();
    }
  }

  private final List<Column> columns;
  private final ByteSink[] nulls;
  private final ByteSink[] values;
  private int rows;

  Block(List<Column> columns) {
    this.columns = columns;
    nulls = Stream.generate(ByteSink::new).limit(columns.size()).toArray(ByteSink[]::new);
    values = Stream.generate(ByteSink::new).limit(columns.size()).toArray(ByteSink[]::new);
  }

  /** Adds rows, as one vector for each column. */
  void add(List<Vector> vectors) {
    for (int i = 0; i < values.length; i++) {
      Vector vector = vectors.get(i);
      WireType type = columns.get(i).type();
      if (type.nullable()) {
        int at = nulls[i].extend(vector.size());
        byte[] flags = nulls[i].array();
        for (int row = 0; row < vector.size(); row++) {
          flags[at + row] = (byte) (vector.isNull(row) ? 1 : 0);
        }
      }
      type.write(vector, values[i]);
    }
    rows += vectors.getFirst().size();
  }

  int rows() {
    return rows;
  }

  long bytes() {
    return Stream.of(nulls, values).flatMap(Stream::of).mapToLong(ByteSink::size).sum();
  }

  String names() {
    return columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }

  /** Some blocks with the same columns, as one. */
  static BodyPublisher body(List<Block> blocks) {
    List<Column> columns = blocks.getFirst().columns;
    List<ByteSink> pieces = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      ByteSink head = new ByteSink();
      if (i == 0) {
        head.writeUnsigned(columns.size());
        head.writeUnsigned(blocks.stream().mapToInt(Block::rows).sum());
      }
      head.writeString(columns.get(i).name());
      head.writeString(columns.get(i).type().name());
      pieces.add(head);
      for (Block block : blocks) {
        pieces.add(block.nulls[i]);
      }
      for (Block block : blocks) {
        pieces.add(block.values[i]);
      }
    }
    return BodyPublishers.concat(
        pieces.stream()
            .filter(piece -> piece.size() > 0)
            .map(piece -> BodyPublishers.ofByteArray(piece.array(), 0, piece.size()))
            .toArray(BodyPublisher[]::new));
  }

  /** The columns of all the blocks in a reply. */
  static Vector[] read(byte[] reply, List<WireType> types) {
    Vector[] vectors = types.stream().map(WireType::newVector).toArray(Vector[]::new);
    ByteSource in = new ByteSource(reply);
    while (in.remaining() > 0) {
      if (in.readUnsigned() != vectors.length) {
        throw SqlState.NODE_UNREACHABLE.error("its server does not answer as ClickHouse does");
      }
      int rows = in.readCount();
      for (int i = 0; i < vectors.length; i++) {
        String name = in.readString();
        if (!in.readString().equals(types.get(i).name())) {
          throw retyped(name);
        }
        types.get(i).read(in, rows, vectors[i]);
      }
    }
    return vectors;
  }

  static IsochronException retyped(String column) {
    return SqlState.DAMAGED.error("its server has changed the type of the column " + column);
  }
}

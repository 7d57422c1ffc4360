package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one record comes to.
 *
 * @param columns the list of the COPY that takes it; empty if it changes nothing
 * @param csv with its line end
 * @param keyHash equal for two lines that may concern one row
 * @param recordKeyHash that of the key which its record has in Kafka, or which its event names
 */
record Line(
    int partition,
    long offset,
    String columns,
    byte[] csv,
    long keyHash,
    Effect effect,
    @Nullable KeyChange keyChange,
    @Nullable Unlogged unlogged,
    @Nullable DoubtfulKey doubtfulKey,
    long recordKeyHash,
    @Nullable RowEvent event) {
  Line(int partition, long offset, String columns, byte[] csv, long keyHash, Effect effect) {
    this(partition, offset, columns, csv, keyHash, effect, null, null, null, 0, null);
  }

  /** What a line does to its row. */
  enum Effect {
    UPSERT,
    /** An upsert that leaves a column to a sequence. */
    NUMBERED,
    DELETE,
    /** It may change several rows, each in its own way. */
    ANY
  }

  /** The hash of a line that leaves its key to a default, and so may concern any row. */
  static final long ANY_KEY = Long.MIN_VALUE;

  /** That of every line, where no column of the key is hashed. */
  static final long UNREAD_KEY = 0;

  /** One that only moves its partition's position past an offset. */
  static Line passing(int partition, long offset) {
    return new Line(partition, offset, "", Bytes.EMPTY, 0, Effect.UPSERT);
  }

  Line as(@Nullable KeyChange half, @Nullable Unlogged lacking) {
    return new Line(
        partition,
        offset,
        columns,
        csv,
        keyHash,
        effect,
        half,
        lacking,
        doubtfulKey,
        recordKeyHash,
        event);
  }

  Line doubting(@Nullable DoubtfulKey key) {
    return new Line(
        partition,
        offset,
        columns,
        csv,
        keyHash,
        effect,
        keyChange,
        unlogged,
        key,
        recordKeyHash,
        event);
  }

  Line underRecordKey(byte @Nullable [] key) {
    return key == null || event != null
        ? this
        : new Line(
            partition,
            offset,
            columns,
            csv,
            keyHash,
            effect,
            keyChange,
            unlogged,
            doubtfulKey,
            Hash.of(key),
            null);
  }

  /** The record's key is no guide then, since its bytes change with its schema. */
  Line of(RowEvent told) {
    return new Line(
        partition,
        offset,
        columns,
        csv,
        keyHash,
        effect,
        keyChange,
        unlogged,
        doubtfulKey,
        told.key().hashCode(),
        told);
  }

  /** An upsert of this line's key, in its place. */
  Line writing(String otherColumns, byte[] otherCsv) {
    return new Line(
        partition,
        offset,
        otherColumns,
        otherCsv,
        keyHash,
        Effect.UPSERT,
        null,
        null,
        null,
        recordKeyHash,
        event);
  }

  /** An upsert after a delete of its key, so that the table's {@code newer_by} cannot stop it. */
  Line afterDelete() {
    byte[] both = Arrays.copyOf(csv, 2 * csv.length);
    System.arraycopy(csv, 0, both, csv.length, csv.length);
    both[csv.length - 2] = '1'; // The last field is sys_op.
    return writing(columns, both);
  }

  boolean beginsAnotherSnapshot() {
    return event != null && event.kind() == RowEvent.Kind.ANOTHER_SNAPSHOT;
  }

  /** With a line of CSV for its unlogged columns. */
  Line completedBy(byte[] values) {
    String more = Sql.identifiers(requireNonNull(unlogged).columns());
    byte[] joined = Arrays.copyOf(values, values.length + csv.length);
    joined[values.length - 1] = ',';
    System.arraycopy(csv, 0, joined, values.length, csv.length);
    return new Line(
        partition,
        offset,
        more + ", " + columns,
        joined,
        keyHash,
        effect,
        keyChange,
        null,
        null,
        recordKeyHash,
        event);
  }

  /** As {@link #keyHash}, though it also tells rows apart whose keys are not hashed. */
  long rowHash() {
    return keyHash != UNREAD_KEY ? keyHash : recordKeyHash;
  }

  boolean hasRow() {
    return !columns.isEmpty();
  }
}

package io.isochron.backup;

import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A stretch of the stream of deltas, as the file that finishes it says.
 *
 * @param version the cluster's, when the last record had been read
 * @param files its records but for the last few, in order
 * @param last ends with its checkpoint
 */
record Increment(
    StreamPosition from, StreamPosition to, int version, List<Contents.Blob> files, Changes last) {
  /** The records in one file. */
  record Changes(List<StreamRecord> records) {}

  /** Gives out the records in order. */
  void forEach(BackupLocation place, Consumer<StreamRecord> sink) {
    files.forEach(file -> place.changes(file).records().forEach(sink));
    last.records().forEach(sink);
  }

  /** Reads every file, and so fails if any is missing or damaged. */
  List<StreamRecord.Begin> batches(BackupLocation place) {
    return Stream.concat(files.parallelStream().map(place::changes), Stream.of(last))
        .flatMap(changes -> changes.records().stream())
        .filter(StreamRecord.Begin.class::isInstance)
        .map(StreamRecord.Begin.class::cast)
        .toList();
  }
}

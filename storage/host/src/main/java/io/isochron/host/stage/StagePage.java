package io.isochron.host.stage;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.PackedBatch;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One answer to {@link StageCalls#PEEK}. It reads each chunk once, and gives up its last keys
 * whenever it has grown too large.
 */
final class StagePage {
  private static final long BYTES = 1 << 20;

  private final StageCalls.Peek request;
  private final List<ShardStage.Entry> entries = new ArrayList<>();
  private final List<Batch> found = new ArrayList<>();
  private long bytes;

  /** The first key that it has given up. */
  private byte @Nullable [] end;

  StagePage(StageCalls.Peek request) {
    this.request = request;
  }

  StageCalls.Findings read(ShardStage stage) {
    for (ShardStage.Entry entry : stage.entries()) {
      long stream = entry.place.stream();
      if (stream < request.before() && !request.staged().discards(stream)) {
        entries.add(entry);
        found.add(changesIn(stage.read(entry)));
        bytes += found.getLast().rows() == 0 ? 0 : found.getLast().byteSize();
        shrink();
      }
    }
    List<StageCalls.Finding> findings = new ArrayList<>();
    for (int i = 0; i < found.size(); i++) {
      Batch rows = belowEnd(found.get(i));
      findings.add(
          new StageCalls.Finding(
              entries.get(i).place,
              entries.get(i).manifest,
              rows.rows() == 0 ? Bytes.EMPTY : PackedBatch.pack(rows)));
    }
    return new StageCalls.Findings(findings, end);
  }

  private Batch changesIn(StagedChunk chunk) {
    PackedBatch packed = PackedBatch.wrap(new ByteSource(chunk.packed()));
    byte[] to = end == null ? request.range().to() : end;
    List<byte[]> keys = request.keys();
    IntStream wanted =
        keys == null
            ? IntStream.range(
                packed.lowerBound(request.range().from()),
                to == null ? packed.rows() : packed.lowerBound(to))
            : keys.stream()
                .takeWhile(key -> to == null || Arrays.compareUnsigned(key, to) < 0)
                .mapToInt(packed::find)
                .filter(row -> row >= 0);
    long most = 1 + BYTES * packed.rows() / Math.max(1, chunk.unpackedBytes());
    int[] rows = wanted.limit(most + 1).toArray();
    Batch changes =
        packed.select(rows, rows.length == 0 ? new int[] {ColumnIds.KEY} : request.columns());
    if (rows.length > most) {
      end = changes.keys().get(rows.length - 1);
    }
    return changes;
  }

  private void shrink() {
    while (bytes > 2 * BYTES) {
      found.replaceAll(this::belowEnd);
      bytes = found.stream().filter(it -> it.rows() > 0).mapToLong(Batch::byteSize).sum();
      Batch longest = found.stream().max(Comparator.comparingInt(Batch::rows)).orElseThrow();
      if (bytes <= BYTES || longest.rows() < 2) {
        return;
      }
      end = longest.keys().get(longest.rows() / 2);
    }
  }

  private Batch belowEnd(Batch changes) {
    return end == null ? changes : changes.slice(0, changes.keys().lowerBound(end));
  }
}

package io.isochron.catalog.machine;

import static io.isochron.core.error.Invariants.invariant;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.isochron.catalog.diff.StateDiff;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader's rules made of a request. From version 5 the log holds these, and no requests.
 *
 * @param sender null unless the answer to a command is to be remembered
 * @param about the request itself if it starts a run or changes the members, and else null
 * @param keepsReads whether it counts as {@link Bookkeeping}
 * @param body its format, its {@link Records} with their length, and the difference of the states
 * @param inflatedBytes the body's length before it was compressed, or 0 if it was not
 * @param rows those that its new changes carry
 */
@Since(5)
public record Result(
    Place place,
    @Nullable Sender sender,
    @Nullable Request about,
    boolean keepsReads,
    byte[] body,
    int inflatedBytes,
    List<byte[]> rows)
    implements Request {
  /** A smaller body goes as it is. A larger one is mostly the same names, shard after shard. */
  private static final int COMPRESSED_FROM = 8 << 10;

  private static final Codec<Records> RECORDS = Codec.of(Records.class);

  /**
   * What the leader took for granted. A result that lands anywhere else is void.
   *
   * @param serial tells it from every other result of its term, and from those that took effect
   * @param after the {@link Machine.Image#lastResult} that it was decided on
   * @param stateIndex that of the state that it was decided on
   */
  @Since(5)
  public record Place(long term, long index, long serial, long after, long stateIndex) {}

  /** A {@link Request.Submit} without its command. */
  @Since(5)
  public record Sender(Boot boot, long sequence, long settled) {}

  /**
   * What members keep beside the state.
   *
   * @param definitions a stored {@link Redefinition}, or empty
   */
  @Since(5)
  public record Records(
      Outcome outcome, List<DeltaRecord> deltas, List<EventRecord> events, byte[] definitions) {}

  /** All that a result does. */
  public record Effect(CatalogState state, Records records) {
    public Step step() {
      return new Step(state, records.outcome, records.deltas, records.events);
    }
  }

  static Result of(
      Place place,
      @Nullable Sender sender,
      @Nullable Request about,
      boolean keepsReads,
      CatalogState before,
      Effect effect) {
    ByteSink out = new ByteSink().inFormat(Math.max(Rules.VERSION, effect.state.formatVersion()));
    out.writeByte(out.format());
    List<byte[]> rows = new ArrayList<>();
    out.writeSized(RECORDS.inFormat(out.format()).encode(effect.records));
    StateDiff.write(before, effect.state, out, rows);
    if (out.size() < COMPRESSED_FROM) {
      return new Result(place, sender, about, keepsReads, out.toArray(), 0, rows);
    }
    ZstdCompressor zstd = ZstdCompressor.create();
    byte[] packed = new byte[zstd.maxCompressedLength(out.size())];
    int length = zstd.compress(out.array(), 0, out.size(), packed, 0, packed.length);
    return new Result(
        place, sender, about, keepsReads, Arrays.copyOf(packed, length), out.size(), rows);
  }

  public Result withRows(List<byte[]> some) {
    return new Result(place, sender, about, keepsReads, body, inflatedBytes, some);
  }

  /** The next state, which is all that a node needs. */
  public CatalogState stateAfter(CatalogState before) {
    ByteSource in = open();
    in.skip(in.readCount());
    return stateAfter(before, in);
  }

  public Effect effectOn(CatalogState before) {
    ByteSource in = open();
    Records records = records(in);
    return new Effect(stateAfter(before, in), records);
  }

  public Records records() {
    return records(open());
  }

  private static Records records(ByteSource in) {
    var _ = in.readCount();
    return RECORDS.read(in);
  }

  private CatalogState stateAfter(CatalogState before, ByteSource in) {
    invariant(before.index() == place.stateIndex, "a result meets the state that it was made from");
    CatalogState after = StateDiff.apply(before, in, rows);
    return after.index() == before.index() ? before : after;
  }

  private ByteSource open() {
    byte[] plain = body;
    if (inflatedBytes > 0) {
      plain = new byte[inflatedBytes];
      ZstdDecompressor.create().decompress(body, 0, body.length, plain, 0, plain.length);
    }
    ByteSource in = new ByteSource(plain);
    return in.inFormat(Format.requireKnown(in.readByte(), "a catalog entry"));
  }
}

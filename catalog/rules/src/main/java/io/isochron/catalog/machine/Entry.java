package io.isochron.catalog.machine;

import io.isochron.catalog.state.ClockReading;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the log stores.
 *
 * @param time the time that the members agreed on, which may step either way
 * @param audited whether it may make events. One of format 1 may not, since some members replay it
 *     and others have it in a snapshot.
 * @param term 0 in the log. A replica sets it in the first entry of a term that changes the state,
 *     and nodes get that entry so.
 * @param format the cluster's version as the member that logged it knew it, so that a changed rule
 *     leaves old entries as they were; 0 for one of format 1 or 2
 * @param clocks null unless the member that logged it had compared its clock with the others'
 * @param zone null if any majority that commits it is safe enough
 */
public record Entry(
    Instant time,
    Request request,
    @Since(2) boolean audited,
    @Since(2) long term,
    @Since(3) int format,
    @Since(3) @Nullable ClockReading clocks,
    @Since(4) @Nullable SecondZone zone) {
  private static final Codec<Entry> CODEC = Codec.versioned(Entry.class, "a catalog entry");

  public Entry(Instant time, Request request) {
    this(time, request, true, 0, Format.written());
  }

  public Entry(Instant time, Request request, boolean audited, long term, int format) {
    this(time, request, audited, term, format, null, null);
  }

  public Entry with(ClockReading reading) {
    return new Entry(time, request, audited, term, format, reading, zone);
  }

  public Entry with(SecondZone newZone) {
    return new Entry(time, request, audited, term, format, clocks, newZone);
  }

  public Entry beginning(long newTerm) {
    return new Entry(time, request, audited, newTerm, format, clocks, zone);
  }

  /** For a member that has compared its clock with no other. The stamp stays about where it is. */
  public static Entry untimed(Request request) {
    return new Entry(Instant.EPOCH, request);
  }

  /** What it asks of the list of members, whether as a request or as the result of one. */
  public Request subject() {
    return request instanceof Result result && result.about() != null ? result.about() : request;
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }

  public static Entry decode(byte[] bytes) {
    return CODEC.decode(bytes);
  }
}
